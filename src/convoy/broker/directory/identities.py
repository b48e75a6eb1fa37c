"""Who holds each name, by which key and invitation, and who was revoked. It is part of the directory."""

from collections.abc import Iterable, Iterator

from msgspec import structs

from convoy.broker.directory.entries import Enrolled, Invited, Revoked
from convoy.wire.trust.revocation import Holder, Revocation, Role

_FOLLOWED = 150  # revocations that one certificate can name, and still fit into a handshake


class Identities:
    """A host's name is its own in the whole cluster, and a person's in its company."""

    def __init__(self) -> None:
        self.invitations: dict[str, Invited] = {}  # by token, as are the next three
        self._earlier: dict[str, int] = {}  # how many revocations came before the invitation
        self._uses: dict[str, list[Holder]] = {}  # revoked ones too
        self._void: set[str] = set()
        self.revocations: list[Revocation] = []
        self.revocation_ids: set[str] = set()
        self._named: dict[str, list[Holder]] = {}  # those that are not revoked, oldest first
        self._left: dict[
            tuple[str, str], Holder
        ] = {}  # hosts, by supplier and name, until those are held again
        self.left_keys: set[str] = set()  # of hosts that had them directly, and have ever left
        self._early_keys: set[str] = set()  # enrolled before 0.5.0, when nothing showed a name to be free
        self.ever: set[tuple[str, str]] = set()  # each company and name of which a key has been known

    def holders(self) -> Iterator[Holder]:
        for holders in self._named.values():
            yield from holders

    def holders_of(self, company: str, name: str) -> list[Holder]:
        return [each for each in self._named.get(name, ()) if each.company == company]

    def supplier_of(self, host: str) -> str | None:
        return next((each.company for each in self._named.get(host, ()) if each.role == "host"), None)

    def knows(self, holder: Holder) -> bool:
        namesakes = self.holders_of(holder.company, holder.name)
        return any((each.role, each.key_sha256) == (holder.role, holder.key_sha256) for each in namesakes)

    def is_taken_from(self, holder: Holder) -> bool:
        """Whether another key had its name first. The operator may issue several keys for one name itself."""
        namesakes = self.holders_of(holder.company, holder.name)
        invited = (each.token_sha256 and each.key_sha256 not in self._early_keys for each in namesakes)
        return not self.knows(holder) and any(holder.token_sha256 or each for each in invited)

    def needs_invitation(self, holder: Holder) -> bool:
        """Whether it was issued directly, for a name that has been revoked. 0.5.0 let such keys in."""
        is_named = any(each.names(holder.role, holder.company, holder.name) for each in self.revocations)
        return is_named and not (holder.token_sha256 or self.knows(holder))

    def meet(self, holder: Holder) -> None:
        """Of credentials that were issued directly, or whose enrolment a restore has undone."""
        if not (self.knows(holder) or self.is_revoked(holder)):
            self._add(holder)

    def _add(self, holder: Holder) -> None:
        self._named.setdefault(holder.name, []).append(holder)
        self.ever.add((holder.company, holder.name))
        before = self._left.pop((holder.company, holder.name), None)
        if holder.token_sha256 and not (before and before.key_sha256 == holder.key_sha256):
            self._uses.setdefault(holder.token_sha256, []).append(holder)

    # Hosts that come and go

    def leave(self, supplier: str, host: str) -> None:
        for holder in self.holders_of(supplier, host):
            if holder.role == "host":
                self._left[supplier, host] = holder
                self._named[host].remove(holder)
                if not holder.token_sha256:
                    self.left_keys.add(holder.key_sha256)

    def has_left(self, supplier: str, host: str) -> bool:
        return (supplier, host) in self._left

    def lapse_s(self, holder: Holder) -> float | None:
        """None unless it is a short-lived host."""
        invitation = self.invitations.get(holder.token_sha256 or "")
        return invitation.lapse_s if invitation else None

    def is_short_lived(self, supplier: str, host: str) -> bool:
        return any(map(self.lapse_s, self.holders_of(supplier, host)))

    # Invitations

    def invite(self, entry: Invited) -> None:
        self.invitations.setdefault(entry.token_sha256, entry)
        self._earlier.setdefault(entry.token_sha256, len(self.revocations))

    def withdraw(self, token_sha256: str) -> None:
        self._void.add(token_sha256)

    def uses_left(self, token_sha256: str) -> int:
        """Of an invitation, whether or not it has expired."""
        used = len(self._uses.get(token_sha256, ()))
        return 0 if token_sha256 in self._void else max(self.invitations[token_sha256].uses - used, 0)

    def granted(self, entry: Enrolled) -> Holder | None:
        """What this token was spent on for this name and key, unless that has been revoked."""
        wanted = entry.token_sha256, entry.key_sha256
        holders = self._named.get(entry.name, ())
        return next((each for each in holders if (each.token_sha256, each.key_sha256) == wanted), None)

    def _applicant(self, entry: Enrolled) -> Holder:
        invitation = self.invitations[entry.token_sha256]
        party = invitation.role, invitation.company, entry.name
        follows = tuple(each.id for each in self.revocations if each.names(*party))
        return Holder(*party, entry.key_sha256, entry.unix_s, entry.token_sha256, follows)

    def ticket(self, token_sha256: str, name: str, enforced: Iterable[str]) -> tuple[str, ...]:
        """The ids of the name's revocations that came before the invitation, or are among `enforced`."""
        if not (invitation := self.invitations.get(token_sha256)):
            return ()
        before = {*enforced, *(each.id for each in self.revocations[: self._earlier[token_sha256]])}
        named = (
            each.id for each in self.revocations if each.names(invitation.role, invitation.company, name)
        )
        return tuple(each for each in named if each in before)

    def objection(self, entry: Enrolled) -> str | None:
        """Why this enrolment cannot be granted."""
        invitation = self.invitations.get(entry.token_sha256)
        if invitation is None:
            return "this cluster knows no such invitation; ask the operator for a new one"
        if entry.token_sha256 in self._void:
            return "the invitation was revoked; ask the operator for a new one"
        if entry.unix_s > invitation.expires_unix_s:
            return "the invitation has expired; ask the operator for a new one"
        for earlier in self._uses.get(entry.token_sha256, ()) if entry.ticket is not None else ():
            if earlier.key_sha256 == entry.key_sha256:
                return f"an earlier try has joined as {earlier.name}; repeat it with that name"
        if not self.uses_left(entry.token_sha256):
            return "the invitation has been used; ask the operator for a new one"
        applicant = self._applicant(entry)
        for other in self._named.get(entry.name, ()):
            if _clash(applicant, other, entry.ticket is None):
                return name_is_taken(other.role, other.name)
        if entry.ticket is not None and self.is_revoked(applicant):
            return "this key was revoked; join with a new one"
        if entry.ticket is not None and len(applicant.follows) > _FOLLOWED:
            return f"{entry.name} has been revoked over {_FOLLOWED} times; choose another name"
        return None

    def enrol(self, entry: Enrolled) -> None:
        if self.granted(entry) or self.objection(entry):
            return
        applicant = self._applicant(entry)
        if entry.ticket in (None, applicant.follows):
            self._add(applicant)
        if entry.ticket is None:
            self._early_keys.add(entry.key_sha256)

    # Revocations

    def is_revoked(self, holder: Holder) -> bool:
        return any(each.covers(holder) for each in self.revocations)

    def has_revoked(self, role: Role, company: str, name: str) -> bool:
        """Whether the name was revoked, and nobody has held it since."""
        named = any(each.names(role, company, name) for each in self.revocations)
        return named and not self.holders_of(company, name)

    def scope(self, entry: Revoked) -> Revocation:
        """With the party's keys, and the invitations that it used or made, or it could simply enrol again."""
        bare = Revocation(entry.company, entry.name, entry.unix_s, entry.nonce)
        holders = [each for each in self.holders() if bare.names(each.role, each.company, each.name)]
        left = (each for each in self._left.values() if bare.names(each.role, each.company, each.name))
        tokens = {each.token_sha256 for each in (*holders, *left) if each.token_sha256}
        for token, each in self.invitations.items():
            is_theirs = entry.name is None and bare.names(each.role, each.company, "")
            if is_theirs or (each.by and bare.names(each.by.role, each.by.company, each.by.name)):
                tokens.add(token)
        keys = {each.key_sha256 for each in holders}
        return structs.replace(bare, keys=tuple(sorted(keys)), tokens=tuple(sorted(tokens)))

    def revoked_since(self, count: int | None) -> list[Revocation]:
        """Those that an entry's maker had not seen, if it had seen so many."""
        return [] if count is None else self.revocations[count:]

    def revoke(self, revocation: Revocation) -> list[Holder]:
        """Returns those that it ends."""
        self.revocations.append(revocation)
        self.revocation_ids.add(revocation.id)
        ended = [each for each in self.holders() if revocation.covers(each)]
        self._void.update(revocation.tokens, (each.token_sha256 for each in ended if each.token_sha256))
        for holder in ended:
            self._named[holder.name].remove(holder)
        return ended


def name_is_taken(role: Role, name: str) -> str:
    who = "an operator" if role == "operator" else f"a {role}"
    return f"{who} named {name} is enrolled; choose another name, or have that one revoked"


def _clash(applicant: Holder, other: Holder, before_tickets: bool) -> bool:
    """Entries from before 0.5.0 keep the effect that they had, when only hosts' names were guarded."""
    both_hosts = applicant.role == other.role == "host"
    if before_tickets:
        return both_hosts and (applicant.company, applicant.key_sha256) != (other.company, other.key_sha256)
    return both_hosts or applicant.company == other.company
