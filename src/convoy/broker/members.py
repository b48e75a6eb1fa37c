"""Who belongs to the cluster and who is invited: the operators' requests about that, and enrolment."""

import math
import re

from convoy.broker import entries
from convoy.broker.cluster import Cluster
from convoy.broker.tickets import Proposal
from convoy.errors import Refused
from convoy.scenario.wording import quoted, suggestion
from convoy.wire import requests as rq
from convoy.wire.identity import Identity, InvitedRole, check_name

_ENROLLING_S = 3.5  # a handshake has only a little longer
_MAX_USES = 10_000


class Membership:
    """Invites, enrols, lists and revokes hosts and people."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._propose = cluster.directory_log.propose

    def listing(self) -> rq.Members:
        directory, now_s = self._directory, self._cluster.unix_s()
        members: dict[tuple[str, str, str], rq.Member] = {}

        def add(role: InvitedRole, company: str, name: str, joined_at: float | None) -> None:
            members[company, role, name] = rq.Member(role, company, name, joined_at)

        # Credentials that were issued directly are in no directory, but their holders may have been met.
        for batch in directory.batches.values():
            if batch.submitted_by and not directory.has_revoked(batch.customer, batch.submitted_by):
                add("customer", batch.customer, batch.submitted_by, None)
        for host in self._cluster.masters.hosts:
            if not directory.has_revoked(host.supplier, host.name):
                add("host", host.supplier, host.name, None)
        for invitation, enrolment in directory.enrolments():
            if invitation.role == "operator":  # who may submit too
                members.pop((invitation.company, "customer", enrolment.name), None)
            add(invitation.role, invitation.company, enrolment.name, enrolment.unix_s)
        invitations = [
            rq.OpenInvitation(rq.invitation_id(token), each.role, each.company, left, each.expires_unix_s)
            for token, each in directory.invitations.items()
            if (left := directory.uses_left(token)) and each.expires_unix_s >= now_s
        ]
        return rq.Members([members[key] for key in sorted(members)], invitations)

    def withdraw(self, request: rq.Withdraw) -> Proposal:
        for token, invitation in self._directory.invitations.items():
            if rq.invitation_id(token) == request.invitation:
                text = f"withdrew the invitation of {invitation.company}; those who have joined with it stay"
                return Proposal(entries.Withdrawn(token), text)
        raise Refused(f"there is no invitation {quoted(request.invitation)}; `convoy members` lists them")

    def invite(self, request: rq.Invite) -> Proposal:
        company = check_name(request.company, "company")
        if not 1 <= request.uses <= _MAX_USES:
            raise Refused(f"an invitation has 1 to {_MAX_USES:,} uses")
        if not self._cluster.unix_s() < request.expires_unix_s < math.inf:
            raise Refused("an invitation must expire, and in the future; check the clocks")
        token = token_digest(request.token_sha256)
        return Proposal(entries.Invited(token, request.role, company, request.expires_unix_s, request.uses))

    def revoke(self, operator: Identity, request: rq.Revoke) -> Proposal:
        company, name = check_name(request.company, "company"), request.name
        if name is not None:
            check_name(name, "name")
        if (company, name) == (operator.company, operator.name):
            raise Refused("an operator cannot revoke its own credentials; have another operator do it")
        if name in self._directory.brokers:
            raise Refused(f"{name} is a broker; take it out with `convoy broker remove`")
        doubt = None
        known = self._directory.parties() | {
            (host.supplier, host.name) for host in self._cluster.masters.hosts
        }
        names = sorted(each for owner, each in known if owner == company and each)
        if company not in (companies := sorted({owner for owner, _ in known})):
            doubt = f"the brokers know of no such company{suggestion(company, companies)}"
        elif name is not None and name not in names:
            doubt = f"the brokers know of nobody there by that name{suggestion(name, names)}"
        if doubt and request.only_known:
            raise Refused(
                f"nothing was revoked, as {doubt}\n"
                "They do not list the credentials that `convoy deploy` made; for those, add --force."
            )
        entry = entries.Revoked(company, name, self._cluster.unix_s())
        text = f"revoked {name or 'all hosts, customers and viewers'} of {company}"
        return Proposal(entry, f"{text}\nBut {doubt}" if doubt else text)

    async def redeem(self, token_sha256: str, name: str, key_sha256: str) -> Identity:
        """Spend an invitation on a newcomer's name and key. The same newcomer may ask again."""
        directory = self._directory
        entry = entries.Enrolled(token_sha256, name, key_sha256, self._cluster.unix_s())
        await self._propose(None, _ENROLLING_S)
        if not directory.is_enrolled(entry) and not directory.objection(entry):
            invitation = directory.invitations[token_sha256]
            # Hosts whose credentials were issued directly are in no directory, but they have been met.
            others = {
                host.name for host in self._cluster.masters.hosts if host.supplier != invitation.company
            }
            if invitation.role == "host" and name in others:
                raise Refused(f"another supplier has a host named {name}; choose another name")
            await self._propose(entry, _ENROLLING_S)
        if not directory.is_enrolled(entry):
            raise Refused(directory.objection(entry))
        invitation = directory.invitations[token_sha256]
        return Identity(invitation.role, invitation.company, name)


def token_digest(text: str) -> str:
    if not re.fullmatch("[0-9a-f]{64}", text):
        raise Refused("a token must be given as its SHA-256, in hexadecimal")
    return text
