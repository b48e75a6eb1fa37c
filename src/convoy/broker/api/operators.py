"""Operators' requests. Those about hosts and people are passed on to `members`."""

import logging
import math
import secrets
from collections.abc import Awaitable, Callable

from msgspec import Struct, structs

from convoy.broker.api import broker_changes
from convoy.broker.api.members import Membership, token_digest
from convoy.broker.base import halt
from convoy.broker.cluster.context import Cluster
from convoy.broker.cluster.idempotency import Proposal, Tickets
from convoy.broker.directory import entries
from convoy.broker.restore.startup_check import StartupCheck
from convoy.broker.runs.unread_archive import has_archive
from convoy.errors import Refused, Unavailable
from convoy.log import forks
from convoy.log.model import DIRECTORY, Position
from convoy.text import listed
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.peers import AtRisk, Doomed, FindDoomed, GetHistory, Risks
from convoy.wire.trust import override_code
from convoy.wire.trust.identity import Identity, check_name

log = logging.getLogger(__name__)

_UNCHANGED = "Nothing was changed. To go ahead, repeat with --accept-loss."
_SUSPENDS = (
    "An override suspends the retention, if there is one, until `convoy broker retention` sets it again."
)
_HOW_TO_PROVE = (
    "These brokers may have forgotten that an operator was revoked. So add --code with what the file "
    "override-code-* holds, in the credentials folder of a broker that is up. On that broker's machine, as "
    "its user, the command finds it."
)
_WITH_CODE = admin.Override, admin.Revoke
_ENTROPY_BYTES = 16
_STORING_S = 5.0
_POLL_S = 0.02


class _Holding(Struct, array_like=True):
    """A broker's answer to `GetHistory`."""

    history: forks.History
    heard: list[str]
    set_aside: list[Position]  # the directory's last saved record in each store that it has set aside


class OperatorRequests:
    """Lists and changes the brokers and the cluster's settings."""

    claim_archive: Callable[[bool], Awaitable[str]]  # the broker sets it

    def __init__(self, cluster: Cluster, tickets: Tickets, startup_check: StartupCheck) -> None:
        self._startup_check = startup_check
        self._tickets = tickets
        self._cluster = cluster
        self._directory = cluster.directory
        self.membership = Membership(cluster)
        self.code = secrets.token_hex(override_code.CODE_BYTES)
        self.code_folder = ""  # where the shell has put it
        self.set_aside: Callable[[], list[Position]] = list  # as in `_Holding`
        self._told_stores: tuple[list[str], list[str]] = [], []  # as its last statement of a loss named them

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
        days = self._directory.retention_in_force(self._cluster.logs.overrides)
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

    def is_served_in_doubt(self, request: admin.AnyRequest) -> bool:
        """The rest waits: these brokers may be written off, or have forgotten the caller's revocation."""
        if isinstance(request, admin.Revoke) and request.in_doubt and request.name:
            holders = self._directory.identities.holders_of(request.company, request.name)
            return all(each.role == "host" for each in holders)
        return isinstance(request, rq.GetTicket | admin.Override)

    async def administer(self, operator: Identity, request: admin.OperatorRequest) -> rq.Reply:
        if isinstance(request, admin.GetMembers):
            await self.membership.record()
            return self.membership.listing()
        shown = structs.replace(request, code="") if isinstance(request, _WITH_CODE) else request
        log.info("operator request", extra={"operator": operator.name, "request": repr(shown)[:500]})
        if isinstance(request, admin.Override):
            text = await self._tickets.decide_here(request, lambda: self._override(request))
            if request.accept_loss:
                await self._override_stored()
            elif self._needs_code():
                text += f"\n{_HOW_TO_PROVE}"
            return rq.Done(text)
        if isinstance(request, admin.Revoke) and request.in_doubt:
            self._require_code(request.code)
        return rq.Done(
            await self._tickets.decide(operator, request, lambda: self._prepare(operator, request))
        )

    def code_folders(self) -> list[str]:
        """Of all brokers that are up, as the operator may be on the machine of any."""
        return sorted(
            {self.code_folder, *(beat.code_folder for beat in self._cluster.peers.beats.values())} - {""}
        )

    def _needs_code(self) -> bool:
        logs = self._cluster.logs
        return bool(logs.losses or logs.parted()) or self._startup_check.state != "sure"

    def _require_code(self, code: str) -> None:
        known = {beat.code_digest for beat in self._cluster.peers.beats.values()}
        if self._needs_code() and override_code.digest(code) not in known:
            problem = "that is not the present code of a broker that is up" if code else "it needs a code"
            raise Refused(f"nothing was changed, as {problem}.\n{_HOW_TO_PROVE}")

    async def _prepare(self, operator: Identity, request: rq.Change) -> Proposal:
        match request:
            case admin.AddBroker():
                return broker_changes.add(self._cluster, request)
            case admin.RemoveBroker():
                return broker_changes.remove(self._cluster, request.name)
            case admin.RetireSite():
                return broker_changes.retire(self._cluster, request.site)
            case admin.SetSites():
                return broker_changes.set_sites(self._cluster, request.sites)
            case admin.SetRetention():
                return self._set_retention(request.days, request.rows_days)
            case admin.ClaimArchive():
                return Proposal(None, await self.claim_archive(request.accept_loss))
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
        return Proposal(entries.MetricsToken(token_digest(request.token_sha256), self._cluster.logs.waivers))

    # Overrides

    def at_risk(self, question: AtRisk) -> Risks:
        heard = [name for name in question.lost if name in self._cluster.peers.beats]
        logs = self._cluster.logs
        return Risks(logs.at_risk(question.lost), heard, self._directory.version, logs.unended())

    def holding(self) -> _Holding:
        return _Holding(
            self._cluster.logs.history(DIRECTORY), list(self._cluster.peers.beats), self.set_aside()
        )

    async def _override(self, request: admin.Override) -> Callable[[], str]:
        """Gives the action. Until that is called, nothing is given up and no doubt ends."""
        cluster, sites = self._cluster, self._directory.sites()
        meanings = sites | {name: [name] for name in (*self._directory.brokers, *self._directory.removed)}
        lost = sorted({name for each in request.lost for name in meanings.get(each, [each])})
        if request.accept_loss:
            self._require_code(request.code)
        if request.keep or cluster.logs.parted():
            return self._choose_history(request)
        if not lost:
            await halt.counted(cluster.logs, cluster.tasks)
            return await self._accept_losses(request.accept_loss)
        if cluster.logs.written_off().issuperset(lost):
            return lambda: f"{listed(lost)}: written off"
        for name in lost:
            if name not in cluster.logs.known_brokers():
                broker_changes.require_broker(cluster, name)
        asked = {
            peer: cluster.tasks.spawn(cluster.peers.ask(peer, AtRisk(lost), Risks, 5.0))
            for peer in cluster.peers.beats
        }
        at_risk, unended = set[str](), set[str]()
        versions: dict[str, int] = {}
        for peer, answer in asked.items():
            if (risks := await answer) is None:
                raise Unavailable(f"{peer} did not say which of its logs are at risk")
            if risks.heard:
                raise Refused(
                    f"{risks.heard[0]} is up, as {peer} hears it, so it cannot be written off; "
                    "`convoy broker remove` loses nothing"
                )
            at_risk.update(risks.logs)
            unended.update(risks.unended)
            versions[peer] = risks.version
        freshest = max(versions, key=versions.__getitem__)  # this broker may not know the newest batches
        doomed = await cluster.peers.ask(freshest, FindDoomed(list(asked)), Doomed, 8.0)
        if doomed is None:
            raise Unavailable("not every broker that is up has said which logs it holds")
        statement = self._statement(lost, at_risk, doomed)
        if not request.accept_loss:
            return lambda: f"{statement}\n{_UNCHANGED}"
        needs_hosts = DIRECTORY in at_risk and not request.without_hosts
        if needs_hosts and not await self._startup_check.hears_most_hosts():
            raise Refused(
                f"nothing was changed, as most hosts do not reach {cluster.name} either. It may be the one "
                f"that is cut off, while they work for {listed(lost)}. Once you have made sure that those "
                "are turned off, add --without-hosts"
            )

        def write_off() -> str:
            risks_nothing = not (at_risk or doomed.runs or doomed.batches)
            spared = unended.difference(at_risk, doomed.runs)
            cluster.logs.override(lost, risks_nothing, spared, secrets.token_bytes(_ENTROPY_BYTES))
            log.warning("brokers written off", extra={"lost": lost, "logs_at_risk": len(at_risk)})
            return f"{statement}\nDone. Never start {listed(lost)} again; add new brokers instead."

        return write_off

    def _choose_history(self, request: admin.Override) -> Callable[[], str]:
        """Any other override would choose too, by the broker that happens to take it."""
        cluster, logs = self._cluster, self._cluster.logs
        if not logs.parted():
            raise Refused("no broker that is up has a store of another history, so leave out --keep")
        origins = logs.origins({*cluster.peers.beats, *logs.parted()})
        statement = halt.statement_of_parting(origins)
        advice = "Nothing was changed. To choose, give no other name than --keep BROKER, and --accept-loss."
        if not request.accept_loss:
            return lambda: f"{statement}\n{advice}"
        if request.lost or request.keep not in origins:
            raise Refused(f"{statement}\n{advice}")
        if not origins[request.keep].entries:
            raise Refused(f"{statement}\nNothing was changed, as {request.keep} has no directory.")

        def choose() -> str:
            log.warning("an operator has chosen a history", extra={"kept": request.keep})
            logs.keep_history_of(request.keep)
            return f"{statement}\nDone. If the brokers now halt for the empty stores, override again."

        return choose

    async def _override_stored(self) -> None:
        """No majority saves an override, so a crash would undo one that is not on this broker's disk."""
        tasks = self._cluster.tasks
        deadline_s = tasks.now_s + _STORING_S
        while not self._cluster.logs.overrides_are_stored:
            if tasks.now_s >= deadline_s:
                raise Unavailable("its disk has not taken the override yet")
            await tasks.sleep(_POLL_S)

    async def _holdings(self) -> dict[str, _Holding]:
        """An acceptance spreads to every broker that any hears, so the best copy may be on any of those."""
        cluster, holdings = self._cluster, {}
        asked = {
            peer: cluster.tasks.spawn(cluster.peers.ask(peer, GetHistory(), _Holding, 5.0))
            for peer in sorted({*cluster.peers.beats, cluster.name})
        }
        for peer, answer in asked.items():
            if (holding := await answer) is None:
                raise Unavailable(f"{peer} did not say what its directory holds")
            if unasked := sorted(set(holding.heard).difference(asked)):
                raise Unavailable(f"it cannot ask what {listed(unasked)} holds, whom {peer} hears")
            holdings[peer] = holding
        return holdings

    async def _accept_losses(self, accept: bool) -> Callable[[], str]:
        logs = self._cluster.logs
        holdings = await self._holdings() if logs.losses else {}
        if not logs.losses:
            return await self._vouch(accept)
        best = forks.best(each.history for each in holdings.values())
        outranked = [name for name, each in holdings.items() if not best.has(each.history.saved)]
        set_aside = [name for name, each in holdings.items() if not all(map(best.has, each.set_aside))]
        lines = [
            halt.statement(logs, outranked, set_aside),
            *self._also_down([], "no log goes on"),
            _SUSPENDS,
        ]
        statement = "\n".join(lines)
        stores = outranked, set_aside
        is_news, self._told_stores = any(stores) and stores != self._told_stores, stores
        if not accept:
            return lambda: f"{statement}\n{_UNCHANGED}"
        if is_news:
            raise Refused(f"{statement}\nNothing was changed. To go ahead all the same, repeat the command.")

        def go_on() -> str:
            log.warning("the loss of saved data was accepted", extra={"losses": logs.losses})
            logs.accept_losses(secrets.token_bytes(_ENTROPY_BYTES))
            self._startup_check.end()
            return f"{statement}\nDone."

        return go_on

    async def _vouch(self, accept: bool) -> Callable[[], str]:
        if not (doubt := self._startup_check.doubt()):
            raise Refused("the brokers know of no missing data; name those that are gone for good")
        statement = f"{halt.statement_of_doubt(doubt)}\n{_SUSPENDS}"
        if not accept:
            return lambda: f"{statement}\n{_UNCHANGED}"
        entry = entries.Vouched(self._directory.version, has_archive(self._cluster))
        await self._cluster.directory_log.propose(entry)
        if self._cluster.logs.losses:
            raise Refused(halt.explanation(self._cluster.logs))

        def go_on() -> str:
            log.warning("an operator has vouched for the brokers' data")
            self._startup_check.end()
            return f"{statement}\nDone."

        return go_on

    def _statement(self, lost: list[str], at_risk: set[str], doomed: Doomed) -> str:
        who = listed(lost)
        lines = [f"Writing off {who} lets the logs that wait for them go on from the best copy that is left."]
        if runs := sorted(at_risk.difference(doomed.runs, [DIRECTORY])):
            lines.append(
                f"{len(runs):,} runs may lose their newest saved steps, so their saved_step may go down; "
                f"the steps are computed again, and a cancellation may be undone: {listed(runs)}."
            )
        if DIRECTORY in at_risk:
            lines.append(
                "The directory may lose its newest entries: a batch accepted just then, a deletion, "
                "an enrolment or a revocation. Check recent ones, and repeat them."
            )
        if runs := doomed.runs:
            lines.append(f"{len(runs):,} runs have no copy on a broker that is up, and fail: {listed(runs)}.")
        if doomed.batches:
            lines.append(
                "The runs of these batches share a table that has no copy on a broker that is up, so they "
                f"may fail, and their results can no longer be exported: {listed(doomed.batches)}."
            )
        if len(lines) > 1:
            lines.append(
                "If the brokers that are left were restored from a backup, all that these logs saved after "
                "it is given up too, and nothing will show that later. Every open invitation becomes void."
            )
        lines += self._also_down(lost, "no log goes on that has lost its majority")
        if len(lines) == 1:
            lines.append("No log is at risk; `convoy broker remove` would do as well.")
        return "\n".join([*lines, _SUSPENDS])

    def _also_down(self, lost: list[str], effect: str) -> list[str]:
        cluster = self._cluster
        if not (down := cluster.logs.absent().difference(lost, cluster.peers.beats)):
            return []
        return [
            f"These brokers are down too, and may hold the best copies: {listed(sorted(down))}. "
            f"Until they are back or written off, {effect}."
        ]

    def _set_retention(self, days: float | None, rows_days: float | None) -> Proposal:
        if days is not None and not (math.isfinite(days) and days > 0):
            raise Refused("the retention must be a positive number of days")
        if rows_days is not None and not 0 < rows_days < (days or 0):
            raise Refused("--rows must be a positive number of days, and fewer than the retention's")
        if rows_days and not any(beat.has_archive for beat in self._cluster.peers.beats.values()):
            raise Refused("only an archive can keep figures without their rows; set `archive` in broker.toml")
        if days is None:
            return Proposal(entries.Retention(None), "batches are kept until they are deleted")
        entry = entries.Retention(days, self._cluster.logs.overrides, rows_days)
        text = f"a batch is deleted {days:g} days after its last run ended, plus any downtime"
        return Proposal(entry, f"{text}; its rows go after {rows_days:g} days" if rows_days else text)
