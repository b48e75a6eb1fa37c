"""What a host remembers of a build: whether it is the owner's file, and its terms when it last was."""

from collections.abc import Collection

from msgspec import Struct, structs

from convoy.host.owner.config import Rules
from convoy.wire.messages.access_policy import Names, Terms, unlimited

Stamp = tuple[int, int, int, int]  # a file's size, inode, and times of modification and change


class Version(Struct):
    """One build of a model. The shelf's index stores these, so a field may be added but never changed."""

    name: str
    sha256: str
    stamp: Stamp | None  # of the owner's file; None once that has been replaced or removed
    terms: tuple[Terms, ...] | None = None  # when that file was last seen. They hold beside any later policy
    # If its terms are lost, or have come from the vault, it is only for these, whose runs pin it.
    borrowers: Names | None = None
    # Those whose runs pinned it once it was replaced. That shows that the other hosts had opened it to them,
    # whatever this one had last heard.
    admitted: Names = ()
    outlived: frozenset[Terms] = frozenset()  # what other hosts stated of it while the file was still here
    revision: int = 0  # of this host's statement when `terms` were set. A later statement knows better

    @property
    def label(self) -> str:
        """Stands for a model's name where terms are stated for this build alone."""
        return f"{self.name}/{self.sha256}"

    def limits(self, rules: Rules, customer: str | None, stated: frozenset[Terms]) -> tuple[Terms, ...]:
        """What holds for it beside these rules of its model: for one customer, or for what is published.

        `stated` has the terms on which hosts last held it as their owner's file.
        """
        lent = () if self.borrowers is None else (structs.replace(rules.terms[0], customers=self.borrowers),)
        return *lent, *self._kept_terms(customer), *(stated - self.outlived)

    def _kept_terms(self, customer: str | None) -> tuple[Terms, ...]:
        if not self.terms:
            return ()
        own, *others = self.terms
        if customer in self.admitted:
            return (own,)
        return own, *(structs.replace(each, customers=(*each.customers, *self.admitted)) for each in others)

    def could_be_lent_to(self, customer: str) -> bool:
        replaced = self.stamp is None or self.borrowers is not None
        return replaced and structs.replace(self).lend_to([customer])

    def lend_to(self, customers: Collection[str]) -> bool:
        """Of a replaced build. True if that opens it to any more."""
        before = self.borrowers, self.admitted
        if self.borrowers is not None:
            self.borrowers = tuple(sorted({*self.borrowers, *customers}))
        if self.terms and len(self.terms) > 1:
            self.admitted = tuple(sorted({*self.admitted, *customers}))
        return (self.borrowers, self.admitted) != before


def lasting(rules: Rules) -> tuple[Terms, ...]:
    """What of the rules stays with a build once it is replaced, the host's own terms first.

    Seats belong to the licence, and do not stay.
    """
    own, *others = map(unlimited, rules.terms)
    return own, *sorted(set(others) - {own}, key=repr)
