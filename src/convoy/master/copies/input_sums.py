"""Knows the sum of each group's saved inputs, against which a copy checks the image that it restores.

The master adds up nothing. Working copies send their running sums, and one is true once its step is saved.
"""

from collections import defaultdict, deque

from msgspec import msgpack

from convoy.master.runlog import RunLog
from convoy.wire.formats.records import Kind
from convoy.wire.messages.stepping import InputSum


class InputSums:
    """Those of one run, by group."""

    def __init__(self, log: RunLog) -> None:
        """Raises Unreadable."""
        self._log, record = log, log.last(Kind.INPUT_SUMS)
        self.written = msgpack.decode(record[1], type=dict[int, InputSum]) if record else {}
        self._claimed: defaultdict[int, deque[InputSum]] = defaultdict(deque)

    def note(self, group: int, claimed: InputSum) -> None:
        self._claimed[group].append(claimed)

    def rewind(self, group: int) -> None:
        self._claimed.pop(group, None)

    def write(self, written_step: int) -> None:
        """Call it once the rows up to that step are appended."""
        news = {}
        for group, claims in self._claimed.items():
            while claims and claims[0][0] <= written_step:
                news[group] = claims.popleft()
        if news:
            self.written |= news
            self._log.append(Kind.INPUT_SUMS, written_step, msgpack.encode(self.written))
