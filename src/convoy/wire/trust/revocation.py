"""Which credentials a revocation voids. Workers import this, so it loads no cryptography."""

from typing import Literal

from msgspec import Struct, msgpack

Role = Literal["broker", "host", "customer", "viewer", "operator"]


class Holder(Struct, frozen=True):
    """A party and its first key, as a certificate and all its renewals say. It is stored."""

    role: Role
    company: str
    name: str
    key_sha256: str
    issued_unix_s: float
    token_sha256: str | None = None  # of its invitation. No certificate from before 0.5.0 names one
    follows: tuple[str, ...] = ()  # the ids of the revocations of its name that came before it enrolled


class Key(Struct, frozen=True):
    """One of the keys that a holder has had. It is stored."""

    role: Role
    company: str
    name: str
    first_sha256: str  # as in its Holder
    sha256: str
    expires_unix_s: float
    intermediate: int  # the number of the one that certified it
    has_root: bool = False  # of a broker: the root's key lies on its machine


class Replaced(Struct, frozen=True):
    """A key is void, as its holder has shown that it has saved the next. It is stored."""

    sha256: str
    heir_sha256: str  # of all the keys that this one asked for, the only valid one. Empty if it did not ask


class Revocation(Struct, frozen=True):
    """Voids all that a party had been given. It is stored.

    A certificate is void unless it says that it follows this revocation, as only one from an invitation can.
    Before 0.6.0 `unix_s` could be a date, which spared the keys that were issued directly after it.
    """

    company: str
    name: str | None  # None: all the company's hosts, customers and viewers
    unix_s: float
    nonce: str = ""  # empty before 0.5.0, when the time decided for every certificate
    keys: tuple[str, ...] = ()  # SHA-256s, as are the tokens
    tokens: tuple[str, ...] = ()  # of the invitations that it voids

    @property
    def id(self) -> str:
        import hashlib  # only now: a model would get its libcrypto in place of one that it brings

        data = msgpack.encode([self.company, self.name, float(self.unix_s), self.nonce])
        return hashlib.sha256(data).hexdigest()[:12]

    def names(self, role: Role, company: str, name: str) -> bool:
        if company != self.company or role == "broker":
            return False
        return role != "operator" if self.name is None else name == self.name

    def covers(self, holder: Holder) -> bool:
        if not self.names(holder.role, holder.company, holder.name):
            return False
        if holder.key_sha256 in self.keys:
            return True
        if self.id in holder.follows:
            return False
        return bool(self.nonce and holder.token_sha256) or holder.issued_unix_s <= self.unix_s
