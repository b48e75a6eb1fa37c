"""Operators' requests. Those about hosts and people are passed on to `members`."""

import logging
import math
import secrets

from msgspec import structs, to_builtins

from convoy.broker.api import broker_changes
from convoy.broker.api.members import Membership, token_digest
from convoy.broker.archive.stores import NO_ARCHIVE
from convoy.broker.base import halt
from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal, Tickets
from convoy.broker.directory import entries
from convoy.broker.restore.startup_check import StartupCheck
from convoy.errors import Refused, Unavailable
from convoy.log.model import DIRECTORY
from convoy.text import listed
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import TakeVouching
from convoy.wire.trust import machine_code
from convoy.wire.trust.identity import Identity, check_name

log = logging.getLogger(__name__)

_HOW_TO_PROVE = (
    "These brokers may have forgotten that an operator was revoked. So add --code with what the file "
    "machine-code-* holds, in the credentials folder of a broker that is up. On that broker's machine, as "
    "its user, the command finds it."
)
_WITH_CODE = admin.Vouch, admin.Revoke
_TELLING_S = 2.0


class OperatorRequests:
    """Lists and changes the brokers and the cluster's settings."""

    def __init__(self, cluster: Cluster, tickets: Tickets, startup_check: StartupCheck) -> None:
        self._startup_check = startup_check
        self._tickets = tickets
        self._cluster = cluster
        self._directory = cluster.directory
        self.membership = Membership(cluster)
        self.code = secrets.token_hex(machine_code.CODE_BYTES)
        self.code_folder = ""  # where the shell has put it

    def brokers(self, current: bool, for_operator: bool = False) -> rq.BrokerList:
        """What anyone may know of the brokers. What can name a company or a run is added for operators."""
        rows = []
        for name, location in sorted(self._directory.brokers.items()):
            row = rq.BrokerStatus(name, location.public_address or location.address, location.machine, "down")
            row.site, row.leaving = location.site, name in self._directory.leaving
            if software := self._cluster.peers.software.get(name):
                row.version = software.version
            if beat := self._cluster.peers.beats.get(name):
                row.state, row.masters, row.logs = beat.state, beat.masters, beat.logs
                row.free_bytes, row.slow = beat.free_bytes, beat.slow
            rows.append(row)
        days = self._directory.retention_in_force
        suspended = None if days else self._directory.retention_days
        doubt, removed = self._startup_check.doubt(for_operator), sorted(self._directory.removed)
        listing = rq.BrokerList(rows, not current, days, doubt, suspended, removed, is_whole=for_operator)
        listing.rows_retention_days = days and self._directory.rows_days
        if for_operator:
            self._add_for_operator(listing)
        return listing

    def _add_for_operator(self, listing: rq.BrokerList) -> None:
        beats, listing.shares = self._cluster.peers.beats, dict(self._directory.shares)
        delay = next(filter(None, (beat.removal_delay for beat in beats.values())), None)
        for row in listing.brokers:
            row.waits_because = delay if row.leaving else None
            row.archive_trouble = (beats[row.name].archive_trouble or None) if row.name in beats else None

    def archives(self) -> admin.Archives:
        archive, directory = self._cluster.archive, self._directory
        if not archive.places and any(beat.has_archive for beat in self._cluster.peers.beats.values()):
            raise Unavailable(NO_ARCHIVE)
        places = [to_builtins(place.without_keys()) for place in archive.places]
        return admin.Archives(
            archive.stores.cluster,
            places,
            [*directory.batches],
            [*directory.tombstones],
            [*directory.keep_marks.all],
            tuple(batch.id for batch in directory.batches.values() if batch.is_recovered),
        )

    def is_served_in_doubt(self, request: admin.AnyRequest) -> bool:
        """The rest waits: these brokers may be restored, and have forgotten the caller's revocation."""
        if isinstance(request, admin.Revoke) and request.in_doubt and request.name:
            holders = self._directory.identities.holders_of(request.company, request.name)
            return all(each.role == "host" for each in holders)
        return isinstance(request, rq.GetTicket | admin.Vouch)

    async def administer(self, operator: Identity, request: admin.OperatorRequest) -> rq.Reply:
        if isinstance(request, admin.GetMembers):
            await self.membership.record()
            return self.membership.listing()
        assert not isinstance(request, admin.GetArchives)
        shown = structs.replace(request, code="") if isinstance(request, _WITH_CODE) else request
        log.info("operator request", extra={"operator": operator.name, "request": repr(shown)[:500]})
        if isinstance(request, admin.Vouch):
            return rq.Done(await self._vouch(request))
        if isinstance(request, admin.Revoke) and request.in_doubt and self._startup_check.state != "sure":
            self._require_code(request.code)
        return rq.Done(
            await self._tickets.decide(operator, request, lambda: self._prepare(operator, request))
        )

    def code_folders(self) -> list[str]:
        """Of all brokers that are up, as the operator may be on the machine of any."""
        return sorted(
            {self.code_folder, *(beat.code_folder for beat in self._cluster.peers.beats.values())} - {""}
        )

    def _require_code(self, code: str) -> None:
        known = {beat.code_digest for beat in self._cluster.peers.beats.values()}
        if machine_code.digest(code) not in known:
            problem = "that is not the present code of a broker that is up" if code else "it needs a code"
            raise Refused(f"nothing was changed, as {problem}.\n{_HOW_TO_PROVE}")

    async def _prepare(self, operator: Identity, request: rq.Change) -> Proposal:
        match request:
            case admin.AddBroker():
                return broker_changes.add(self._cluster, request)
            case admin.RemoveBroker():
                return broker_changes.remove(self._cluster, request.name)
            case admin.GiveUp():
                return await broker_changes.give_up(self._cluster, request)
            case admin.RetireSite():
                return broker_changes.retire(self._cluster, request.site)
            case admin.SetSites():
                return broker_changes.set_sites(self._cluster, request.sites)
            case admin.SetRetention():
                return self._set_retention(request.days, request.rows_days)
            case admin.SetShare():
                check_name(request.company, "company")
                if not 1e-3 <= request.share <= 1e3:
                    raise Refused("a share must lie between 0.001 and 1,000")
                text = f"{request.company} has a share of {request.share:g}; a company that has none has 1"
                return Proposal(entries.ShareSet(request.company, request.share), text)
            case admin.Invite():
                return self.membership.invite(operator, request)
            case admin.Withdraw():
                return self.membership.withdraw(request)
            case admin.Revoke():
                await self.membership.record()
                return self.membership.revoke(operator, request)
        assert isinstance(request, admin.SetMetricsToken)
        return Proposal(entries.MetricsToken(token_digest(request.token_sha256)))

    async def _vouch(self, request: admin.Vouch) -> str:
        """The directory may have no master until the brokers have this word, so they are told directly.

        A repeat does nothing: it brings the same version of the directory, in its ticket.
        """
        cluster, beats = self._cluster, self._cluster.peers.beats
        self._require_code(request.code)
        members = cluster.logs.members(DIRECTORY)
        if len(down := sorted(set(members) - beats.keys())) > len(members) - majority(members):
            raise Refused(
                f"nothing was changed, as the directory has no majority without {listed(down)}. Start them. "
                f"If they are gone for good, {halt.RECOVER}"
            )
        has_doubt = bool(self._startup_check.doubt())
        told = [cluster.tasks.spawn(cluster.peers.ask(n, TakeVouching(), bool, _TELLING_S)) for n in beats]
        for answer in told:
            await answer
        if not has_doubt:
            return "The brokers take their data for current. They were in no doubt, so nothing else changes."
        version = request.ticket.version if request.ticket else self._directory.version
        await cluster.directory_log.propose(entries.Vouched(version))
        if cluster.logs.losses:
            raise Refused(halt.explanation(cluster.logs, for_operator=True))
        log.warning("an operator has vouched for the brokers' data")
        self._startup_check.end()
        return (
            "The brokers take their data for current. Every open invitation is void, and any retention is "
            "suspended until `convoy broker retention` sets it again."
        )

    def _set_retention(self, days: float | None, rows_days: float | None) -> Proposal:
        if days is not None and not (math.isfinite(days) and days > 0):
            raise Refused("the retention must be a positive number of days")
        if rows_days is not None and not 0 < rows_days < (days or 0):
            raise Refused("--rows must be a positive number of days, and fewer than the retention's")
        if rows_days and not any(beat.has_archive for beat in self._cluster.peers.beats.values()):
            raise Refused("only an archive can keep figures without their rows; set `archive` in broker.toml")
        if days is None:
            return Proposal(entries.Retention(None), "batches are kept until they are deleted")
        entry = entries.Retention(days, rows_days=rows_days)
        text = f"a batch is deleted {days:g} days after its last run ended, plus any downtime"
        return Proposal(entry, f"{text}; its rows go after {rows_days:g} days" if rows_days else text)
