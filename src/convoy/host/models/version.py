"""What a host remembers of a build: whether it is the owner's file, and its terms when it last was."""

from msgspec import Struct, structs

from convoy.wire.messages.access_policy import Names, Terms

Stamp = tuple[int, int, int, int]  # a file's size, inode, and times of modification and change


class Version(Struct):
    """One build of a model. The store's index stores these, so a field may be added but never changed."""

    name: str
    sha256: str
    stamp: Stamp | None  # of the owner's file; None once that has been replaced or removed
    # The host's own when that file was last seen, which no broker can lift. 0.5.0 added the other hosts'.
    terms: tuple[Terms, ...] | None = None
    borrowers: Names | None = None  # None unless it `is_borrowed`. Only 0.5.0 named any
    admitted: Names = ()  # from 0.5.0: customers to whom those other hosts' terms proved out of date

    @property
    def label(self) -> str:
        """Names the build in statements and closings."""
        return f"{self.name}/{self.sha256}"

    @property
    def is_borrowed(self) -> bool:
        """Whether its terms are lost, or came from the vault. Then only the directory knows the last ones."""
        return self.borrowers is not None

    def limits(self, customer: str | None) -> tuple[Terms, ...]:
        """What holds for it beside its model's policy: for one customer, or for what is published."""
        if not self.terms:
            return ()
        own, *others = self.terms
        if customer in self.admitted:
            return (own,)
        return own, *(structs.replace(each, customers=(*each.customers, *self.admitted)) for each in others)
