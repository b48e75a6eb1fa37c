"""Telling a peer that merges about every log that it was ever named in.

Logs on shelves that the peer has too are left out. The rest go a page at each tick, as a peer with an empty
disk must hear of all, and a million at once would hold this broker up until it passed for dead.
"""

from collections.abc import Iterator
from itertools import islice

from msgspec import structs

from convoy.log.messages import Answer, Page, Summary
from convoy.log.model import START
from convoy.log.state import LogState

PAGE_LOGS = 1000


class Answers:
    """The answers that one broker is giving, and the pages of those that it is getting."""

    def __init__(self, state: LogState) -> None:
        self._state = state
        self._going: dict[str, tuple[Answer, Iterator[Summary]]] = {}  # by peer
        self._coming: dict[str, list[Page]] = {}
        self._serial = state.peers.boot  # so that pages from before a restart match no answer

    def begin(self, peer: str, answer: Answer, digests: frozenset[int]) -> None:
        """`answer` has all but the summaries. Those are made later, so they show no less than it says."""
        if peer in self._going and self._going[peer][0].lives == answer.lives:
            return
        state = self._state
        logs = state.replicas.names(lambda shelf: peer in shelf.involved and shelf.digest not in digests)
        self._serial += 1
        self._going[peer] = structs.replace(answer, serial=self._serial), self._summaries(peer, logs)
        self._send(peer)

    def poll(self) -> None:
        for peer, (answer, _) in list(self._going.items()):
            if answer.lives == self._state.ledger.lives and peer in self._state.peers.alive:
                self._send(peer)
            else:
                del self._going[peer]
        for peer in self._coming.keys() - self._state.peers.alive:
            del self._coming[peer]

    def _summaries(self, peer: str, logs: Iterator[str]) -> Iterator[Summary]:
        state = self._state
        for log in logs:
            if (replica := state.replicas.get(log)) and peer in replica.head.involved:
                yield replica.summary()
        # Deletions too, or a broker that had forgotten one would help an old disk to revive the log.
        # They come last, to include the logs that were deleted meanwhile.
        for log, involved in list(state.deleted.items()):
            if peer in involved:
                yield Summary(log, 0, START, START, involved, None, deleted=True)

    def _send(self, peer: str) -> None:
        answer, summaries = self._going.pop(peer)
        if len(some := list(islice(summaries, PAGE_LOGS))) < PAGE_LOGS:
            self._state.outbox.send(peer, structs.replace(answer, summaries=some))
        else:
            self._state.outbox.send(peer, Page(answer.serial, answer.pages, some))
            self._going[peer] = structs.replace(answer, pages=answer.pages + 1), summaries

    def on_page(self, peer: str, page: Page) -> None:
        if not page.number:
            self._coming[peer] = []
        self._coming.setdefault(peer, []).append(page)

    def completed(self, peer: str, answer: Answer) -> Answer | None:
        """With the summaries of its pages. None if any of those was lost."""
        pages = self._coming.pop(peer, []) if answer.pages else []
        if [(page.serial, page.number) for page in pages] != [
            (answer.serial, n) for n in range(answer.pages)
        ]:
            return None
        earlier = [summary for page in pages for summary in page.summaries]
        return structs.replace(answer, summaries=earlier + answer.summaries)
