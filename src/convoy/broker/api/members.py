"""Who belongs to the cluster and who is invited: the operators' requests about that, and enrolment."""

import math
import re
from collections.abc import Iterable, Mapping, Sequence

from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal
from convoy.broker.directory import entries
from convoy.broker.directory.identities import name_is_taken
from convoy.broker.directory.keys import KeyRecord
from convoy.capabilities import OURS, Software
from convoy.errors import Refused, Unavailable
from convoy.scenario.model import own_models
from convoy.text import quoted, suggestion
from convoy.wire.messages import admin
from convoy.wire.trust.identity import Identity, InvitedRole, check_name
from convoy.wire.trust.revocation import Holder, Key, Replaced, Revocation

RECORD_S = 0.25
_ENROLLING_S = 3.5  # a handshake has only a little longer
_VERSION_S = 600.0  # between two records of one party's version
_MAX_USES = 10_000
_FOR_EVER_UNIX_S = 1e18  # JSON has no infinity


class Membership:
    """Invites, enrols, lists and revokes hosts and people. Call `record` every RECORD_S."""

    def __init__(self, cluster: Cluster) -> None:
        self.kept: Sequence[Revocation] = ()  # beside this broker's credentials, where no restore reaches
        self._cluster = cluster
        self._directory = cluster.directory
        self._propose = cluster.directory_log.propose
        self._unrecorded: dict[Holder, bool] = {}  # with whether it has dialled
        self._versions: dict[tuple[str, str], str] = {}  # by company and name, until they are recorded
        self._recorded_s: dict[tuple[str, str], float] = {}  # when this broker last changed one
        self._dialled: dict[tuple[str, str], Holder] = {}  # by supplier and host, on its newest link
        self._keys: dict[KeyRecord, None] = {}  # in order, until they are recorded
        self._recalled: Sequence[KeyRecord] = ()

    def expect(self, holders: Iterable[Holder]) -> None:
        """Of credentials that were issued directly."""
        self._unrecorded = dict.fromkeys(holders, False) | self._unrecorded

    def note(self, key: KeyRecord) -> None:
        self._keys[key] = None

    def recall(self, kept: Sequence[KeyRecord]) -> None:
        """Of records that the directory has too, unless it was restored."""
        self._recalled = kept

    def meet(self, holder: Holder, software: Software = OURS) -> None:
        """Of a party that has proven its key. A refusal is not final, as this broker may lag."""
        if holder.role == "broker":
            return
        if self._directory.identities.is_taken_from(holder):
            raise Unavailable(f"another key holds the name {holder.name}; ask the operator for an invitation")
        if self._directory.identities.needs_invitation(holder):
            raise Unavailable(f"the name {holder.name} was revoked; ask the operator for an invitation")
        self._unrecorded[holder] = True
        self._versions[holder.company, holder.name] = software.version
        if holder.role == "host":
            self._dialled[holder.company, holder.name] = holder

    async def record(self, limit_s: float = 8.0) -> None:
        """Tells the directory of the revocations and the keys that only this broker knows of."""
        for revocation in self.kept:
            if revocation.id not in self._directory.identities.revocation_ids:
                await self._propose(entries.RevokedAgain(revocation, keeps_closings=True), limit_s)
        if self._recalled:
            await self._cluster.directory_log.catch_up()
            self._keys, self._recalled = dict.fromkeys(self._recalled) | self._keys, ()
        if not all(self._unrecorded.values()):
            await self._cluster.directory_log.catch_up()  # or it could bring back a host that has left
        identities, seen = self._directory.identities, dict(self._unrecorded)
        present = (each for each in seen if seen[each] or each.key_sha256 not in identities.left_keys)
        unknown = (each for each in present if not identities.knows(each))
        new = [
            each for each in unknown if not (identities.is_revoked(each) or identities.needs_invitation(each))
        ]
        noted = set(self._keys)
        lacking = [each for each in self._keys if not self._directory.keys.has(each)]
        if (versions := self._new_versions()) or new or lacking:
            keys = tuple(each for each in lacking if isinstance(each, Key))
            replaced = tuple(each for each in lacking if isinstance(each, Replaced))
            await self._propose(entries.Met(tuple(new), versions, keys, replaced), limit_s)
        self._keys = {key: None for key in self._keys if key not in noted}
        for company, name, _ in versions:
            if self._versions.get((company, name)) == self._directory.versions.get((company, name)):
                self._recorded_s[company, name] = self._cluster.tasks.now_s
        for holder, _ in seen.items() & self._unrecorded.items():
            del self._unrecorded[holder]

    def _new_versions(self) -> tuple[tuple[str, str, str], ...]:
        """Someone who uses two releases in turn must not fill the directory."""
        known, now_s = self._directory.versions, self._cluster.tasks.now_s
        self._recorded_s = {who: at_s for who, at_s in self._recorded_s.items() if now_s < at_s + _VERSION_S}
        self._versions = {who: each for who, each in self._versions.items() if known.get(who) != each}
        return tuple((*who, each) for who, each in self._versions.items() if who not in self._recorded_s)

    def discard_what_was_sent(self, linked: Mapping[str, str]) -> None:
        """By hosts that are revoked or have left. `linked` has the supplier of each host that has a link."""
        identities, catalogue = self._directory.identities, self._cluster.catalogue

        def is_revoked(supplier: str, host: str) -> bool:
            holder = self._dialled.get((supplier, host))
            if identities.has_left(supplier, host):
                return not (holder and self._returns(holder))
            return identities.is_revoked(holder) if holder else identities.has_revoked("host", supplier, host)

        catalogue.statements.forget(is_revoked)
        for host, supplier in linked.items():
            if is_revoked(supplier, host):
                catalogue.offer(host, [])
        hostless = {supplier for supplier, hosts in self._directory.suppliers.statements.items() if not hosts}
        for supplier in {each.company for each in identities.revocations} | hostless:
            catalogue.forget_unoffered(supplier)

    def _returns(self, holder: Holder) -> bool:
        """Of a host that has lapsed. It may have dialled in that very moment."""
        is_here = any(each.name == holder.name and each.connected for each in self._cluster.masters.hosts)
        if is_here:
            self._unrecorded[holder] = True
        return is_here

    def _traces(self) -> set[tuple[InvitedRole, str, str]]:
        """The role, company and name of those that have acted, and whose keys the register does not have."""
        directory, identities = self._directory, self._directory.identities
        traces: set[tuple[InvitedRole, str, str]] = set()
        own = (batch for batch in directory.batches.values() if not batch.is_recovered)
        traces.update(("customer", batch.customer, batch.submitted_by or "") for batch in own)
        linked = (host for host in self._cluster.masters.hosts if host.connected)  # a log may name others
        traces.update(
            ("host", host.supplier, host.name) for host in linked if not own_models.is_own(host.name)
        )
        traces.update(
            ("host", owner, host) for owner, hosts in directory.suppliers.statements.items() for host in hosts
        )
        return {
            (role, company, name)
            for role, company, name in traces
            if name
            and not identities.holders_of(company, name)
            and not identities.has_revoked(role, company, name)
            and not identities.has_left(company, name)
        }

    def listing(self) -> admin.Members:
        identities, now_s = self._directory.identities, self._cluster.unix_s()
        members = {
            (company, role, name): admin.Member(role, company, name, None)
            for role, company, name in self._traces()
        }
        for each in identities.holders():
            assert each.role != "broker"
            joined_at = each.issued_unix_s if each.token_sha256 else None
            members[each.company, each.role, each.name] = admin.Member(
                each.role, each.company, each.name, joined_at
            )
        versions, keys = self._directory.versions | self._versions, self._directory.keys
        for member in members.values():
            member.short_lived = identities.is_short_lived(member.company, member.name)
            member.version = versions.get((member.company, member.name))
            firsts = {each.key_sha256 for each in identities.holders_of(member.company, member.name)}
            own = [key for key in keys.of(member.company, member.name) if key.first_sha256 in firsts]
            member.expires_at = max((key.expires_unix_s for key in own), default=None)
            member.keys = len({key.sha256 for key in own if key.expires_unix_s > now_s})
        invitations = [
            admin.OpenInvitation(
                admin.invitation_id(token), each.role, each.company, left, each.expires_unix_s
            )
            for token, each in identities.invitations.items()
            if (left := identities.uses_left(token)) and each.expires_unix_s >= now_s
        ]
        brokers = [
            admin.BrokerKey(name, held.expires_unix_s, held.intermediate, held.has_root)
            if (held := keys.of_brokers.get(name))
            else admin.BrokerKey(name)
            for name in sorted(self._directory.brokers)
        ]
        return admin.Members([members[key] for key in sorted(members)], invitations, brokers)

    def withdraw(self, request: admin.Withdraw) -> Proposal:
        for token, invitation in self._directory.identities.invitations.items():
            if admin.invitation_id(token) == request.invitation:
                text = f"withdrew the invitation of {invitation.company}; those who have joined with it stay"
                return Proposal(entries.Withdrawn(token), text)
        raise Refused(f"there is no invitation {quoted(request.invitation)}; `convoy members` lists them")

    def invite(self, operator: Identity, request: admin.Invite) -> Proposal:
        company = check_name(request.company, "company")
        if not 1 <= request.uses <= _MAX_USES:
            raise Refused(f"an invitation has 1 to {_MAX_USES:,} uses")
        if not self._cluster.unix_s() < request.expires_unix_s < math.inf:
            raise Refused("an invitation must expire, and in the future; check the clocks")
        if request.lapse_s is not None and not (request.role == "host" and 0 < request.lapse_s < math.inf):
            raise Refused("only hosts can lapse, and after more than 0 minutes")
        token = token_digest(request.token_sha256)
        terms = request.role, company, request.expires_unix_s, request.uses
        return Proposal(entries.Invited(token, *terms, operator, lapse_s=request.lapse_s))

    def revoke(self, operator: Identity, request: admin.Revoke) -> Proposal:
        company, name = check_name(request.company, "company"), request.name
        if name is not None:
            check_name(name, "name")
        if (company, name) == (operator.company, operator.name):
            raise Refused("an operator cannot revoke its own credentials; have another operator do it")
        known = self._parties()
        if name in self._directory.brokers and (company, name) not in known and company == operator.company:
            raise Refused(f"{name} is a broker; take it out with `convoy broker remove`")
        doubt = None
        names = sorted(each for owner, each in known if owner == company and each)
        if company not in (companies := sorted({owner for owner, _ in known})):
            doubt = f"the brokers know of no such company{suggestion(company, companies)}"
        elif name is not None and name not in names:
            doubt = f"the brokers know of nobody there by that name{suggestion(name, names)}"
        if doubt and request.only_known:
            raise Refused(
                f"nothing was revoked, as {doubt}\n"
                "They may not know of credentials that `convoy deploy` made; for those, add --force."
            )
        assert request.ticket
        nonce = f"{request.ticket.version} {request.ticket.nonce[:64]}"
        entry = entries.Revoked(company, name, _FOR_EVER_UNIX_S, nonce, keeps_closings=True)
        text = (
            f"revoked {name or 'all hosts, customers and viewers'} of {company}; "
            "the only way back in is by invitation, and not from `convoy deploy`"
        )
        return Proposal(entry, f"{text}\nBut {doubt}" if doubt else text)

    def _parties(self) -> set[tuple[str, str | None]]:
        """Each company and each name that the brokers have heard of, revoked or not."""
        identities = self._directory.identities
        named = identities.ever | {(company, name) for _, company, name in self._traces()}
        companies = {batch.customer for batch in self._directory.batches.values()}
        companies.update(invitation.company for invitation in identities.invitations.values())
        return {*named, *((company, None) for company in companies)}

    async def redeem(self, token_sha256: str, name: str, key_sha256: str, enforced: Iterable[str]) -> Holder:
        """Spend an invitation on a newcomer's name and key. The same newcomer may ask again.

        `enforced` has the ids of the revocations that this broker knew of before the newcomer asked.
        """
        await self._propose(None, _ENROLLING_S)
        await self.record(_ENROLLING_S)
        ticket = self._directory.identities.ticket(token_sha256, name, enforced)
        entry = entries.Enrolled(token_sha256, name, key_sha256, self._cluster.unix_s(), ticket)
        if not self._directory.identities.granted(entry) and not self._directory.identities.objection(entry):
            invitation = self._directory.identities.invitations[token_sha256]
            self._require_unused(invitation, name)
            await self._propose(entry, _ENROLLING_S)
        if holder := self._directory.identities.granted(entry):
            return holder
        if objection := self._directory.identities.objection(entry):
            raise Refused(objection)
        raise Unavailable(f"{name} was revoked while it was joining")

    def _require_unused(self, invitation: entries.Invited, name: str) -> None:
        if name in self._directory.brokers:
            raise Refused(f"a broker is named {name}; choose another name")
        for role, company, other in sorted(self._traces()):
            if other == name and company == invitation.company:
                raise Refused(name_is_taken(role, name))
            if other == name and role == invitation.role == "host":
                raise Refused(f"another supplier has a host named {name}; choose another name")


def token_digest(text: str) -> str:
    if not re.fullmatch("[0-9a-f]{64}", text):
        raise Refused("a token must be given as its SHA-256, in hexadecimal")
    return text
