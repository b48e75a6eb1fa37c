"""What a host remembers of a build: whether it is the owner's file, and its terms when it last was."""

from collections.abc import Iterable

from msgspec import Struct, structs

from convoy.host.config import Rules
from convoy.wire.terms import Names, Terms

Stamp = tuple[int, int, int, int]  # a file's size, inode, and times of modification and change


class Version(Struct):
    """One build of a model. The shelf's index stores these, so a field may be added but never changed."""

    name: str
    sha256: str
    stamp: Stamp | None  # of the owner's file; None once that has been replaced or removed
    terms: tuple[Terms, ...] | None = None  # when that file was last seen. They hold beside any later policy
    borrowers: Names | None = None  # if its terms are lost, it is only for these, whose runs pin it

    def limits(self, rules: Rules) -> tuple[Terms, ...]:
        """What holds for it beside these rules of its model."""
        if self.borrowers is None:
            return self.terms or ()
        return (structs.replace(rules.terms[0], customers=self.borrowers),)

    def lend_to(self, customers: Iterable[str]) -> bool:
        """True if that opens it to any more."""
        before = self.borrowers
        if before is not None:
            self.borrowers = tuple(sorted({*before, *customers}))
        return self.borrowers != before


def lasting(rules: Rules) -> tuple[Terms, ...]:
    """What of the rules stays with a build once it is replaced. Seats belong to the licence, and do not."""
    return tuple(
        sorted({structs.replace(each, seats=None, instances=None) for each in rules.terms}, key=repr)
    )
