"""Knows the sum of each group's stored inputs, against which a copy checks the image that it restores.

The master adds up nothing. Working copies send their running sums, and one is true once its step is stored.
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
        self._mark = record[0] if record else 0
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
            self._mark = max(self._mark, written_step)
            self._log.append(Kind.INPUT_SUMS, self._mark, msgpack.encode(self.written))

    def void(self) -> None:
        """The rows that they cover are being taken back."""
        if self.written:
            self.written = {}
            self._log.append(Kind.INPUT_SUMS, self._mark, msgpack.encode(self.written))
