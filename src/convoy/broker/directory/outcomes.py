"""Which requests the directory has decided, so that no late copy of one is decided again."""

from collections import OrderedDict
from typing import Literal

from msgspec import Struct

REMEMBERED = 100_000  # every broker must forget at the same entry, so this is part of the stored format

Standing = Literal["open", "decided", "overtaken", "forgotten"]


class Claim(Struct, frozen=True):
    """One request, however many copies of it there are. It is stored."""

    id: str
    subject: str  # requests that could undo or contradict each other have the same
    version: int  # of the directory, when the request was begun


class Outcome(Struct, frozen=True, gc=False):
    """What the caller is told. It is stored."""

    text: str
    refused: bool


class Decisions:
    """The outcomes of the latest requests. It is part of the directory, and the same on every broker."""

    def __init__(self) -> None:
        self._recent: OrderedDict[str, tuple[int, str, Outcome]] = OrderedDict()  # index, subject, outcome
        self._newest: dict[str, int] = {}  # by subject: the index of its last decision
        self._forgotten_index = 0

    def standing(self, claim: Claim) -> Standing:
        """Only an open claim can be decided, and no claim ever becomes open again."""
        if claim.id in self._recent:
            return "decided"
        if claim.version < self._forgotten_index:
            return "forgotten"
        return "overtaken" if claim.version < self._newest.get(claim.subject, 0) else "open"

    def outcome(self, claim: Claim) -> Outcome:
        """Of a decided claim."""
        return self._recent[claim.id][2]

    def decide(self, index: int, claim: Claim, outcome: Outcome) -> bool:
        """Whether this entry of the directory is the one that counts."""
        if self.standing(claim) != "open":
            return False
        self._recent[claim.id] = (index, claim.subject, outcome)
        self._newest[claim.subject] = index
        if len(self._recent) > REMEMBERED:
            _, (self._forgotten_index, subject, _) = self._recent.popitem(last=False)
            if self._newest[subject] == self._forgotten_index:
                del self._newest[subject]
        return True
