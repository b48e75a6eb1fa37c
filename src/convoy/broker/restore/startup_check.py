"""Keeps a broker from serving until it has reason to think that its cluster is the current one.

Brokers that were restored together agree with each other, and so do brokers that were written off together.
Only outsiders know better. So a broker that starts, or was paused or cut off from everyone for long enough
to be written off, is in doubt until one of these has happened:

- A broker that is not in doubt has answered.
- Every broker has answered, so none has written this one off, and too few disks can be old to matter.
- Most of the known hosts have dialled, with receipts that show no loss, and have brought no notice.
- An operator has said so.

While a broker of a parted history is up, no host's word counts. While one serves, nothing ends the doubt.
"""

import logging
import math
from collections.abc import Iterator

import msgspec

from convoy.broker.base import halt
from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.log.model import DIRECTORY, Generation
from convoy.master.placement.host import Host
from convoy.text import listed
from convoy.wire.messages.peers import StartupState, Vouch, Vouching
from convoy.wire.messages.receipts import Receipts, Saved

log = logging.getLogger(__name__)

REVIEW_S = 0.1
_ABSENCE_S = 3.0  # no operator notices a broker's absence, and writes it off, in less
_DIALLING_S = 1.25  # a host that has dialled one broker has tried all the others this much later
_STALE_S = 0.5  # after a pause, what had been waiting in the sockets has been read
_PATIENCE_S = 5.5  # for the hosts to dial, and for a record that they show to be fetched or found to be lost
_MEETING_S = 3.0  # for a broker that starts to reach the peers that it knows
_SEARCHING_S = 3.0
_ASKING_S = 0.5
_POLL_S = 0.05


class StartupCheck:
    """One broker's doubt. Call `tick` at every tick, and `review` every REVIEW_S."""

    def __init__(self, cluster: Cluster, unix_s: float) -> None:
        self.sure_since_unix_s = unix_s  # unless in doubt: since when some broker has always been in none
        self._cluster = cluster
        self._logs = logs = cluster.logs
        self._tasks = cluster.tasks
        self._had_data = logs.saved_index(DIRECTORY) > 0
        self._state: StartupState = "unproven" if logs.is_unvouched else "absent"
        self._ticked_s = self._in_touch_s = self._since_s = self._tasks.now_s
        self._unix_s = unix_s
        self._heard: set[str] = set()  # the hosts, since the doubt began
        self._abstaining: set[str] = set()
        self._quorum_s = math.inf  # when those were first found to be enough
        self._sure_s = self._since_s  # when it started, or was last in no doubt
        self._put_off_s = -math.inf  # when a broker that dialled last was
        self._awaited_s = -math.inf  # when the logs last waited for a caller
        self._reported = False
        if self._had_data:
            logs.await_caller()

    @property
    def state(self) -> StartupState:
        self.tick(self._unix_s)  # a question may be the first thing that a broker does after a pause
        return self._state

    def answer(self, question: Vouch) -> Vouching:
        """A peer must first hear of a loss or an override, or it would keep what it wrote in doubt."""
        has_news = self._logs.losses or question.overrides < self._logs.overrides
        return Vouching("unproven" if has_news else self.state, self.sure_since_unix_s)

    def tick(self, unix_s: float) -> None:
        """`unix_s` is by this machine's own clock."""
        now_s = self._tasks.now_s
        # A machine that was suspended or restored with its memory shows it by its wall clock only.
        paused = max(now_s - self._ticked_s, unix_s - self._unix_s) > _ABSENCE_S
        self._ticked_s, self._unix_s = now_s, unix_s
        if not self._is_alone():
            is_member = self._cluster.name in self._logs.members(DIRECTORY)
            self._in_touch_s = now_s - (0.0 if is_member else self._logs.rest_s)
        elif quiet_s := [host.quiet_s for host in self._hosts_on_call()]:
            self._in_touch_s = max(self._in_touch_s, now_s - min(quiet_s))  # it would bring any notice
        if self._state == "sure":
            self._sure_s = now_s
        if self._logs.awaits_caller():
            self._awaited_s = now_s
        was_absent = paused or now_s - self._in_touch_s > _ABSENCE_S
        if self._state != "unproven" and (was_absent or self._has_rival()):
            self._state, self._since_s, self._quorum_s = "absent", now_s, math.inf
            self._heard.clear()
            self._abstaining.clear()

    def _has_rival(self) -> bool:
        return any(origin.is_serving for origin in self._logs.parted().values())

    @property
    def needs_hosts(self) -> bool:
        """Whether no link to a host may rest."""
        return self._state != "sure" or self._is_alone()

    def _hosts_on_call(self) -> Iterator[Host]:
        return (host for host in self._cluster.masters.hosts if host.connected and not host.rests)

    @property
    def has_lasting_doubt(self) -> bool:
        return self._reported and self.doubt() is not None

    def _is_in_doubt(self) -> bool:
        return self.state != "sure"

    def _is_alone(self) -> bool:
        members = set(self._logs.members(DIRECTORY)) - self._logs.written_off()
        return bool(members) and 2 * len(members & self._logs.alive()) <= len(members)

    def host_dialled(self, host: str, shown: Receipts) -> None:
        """A known host has had receipts, so one that shows none has lost them, and cannot vouch.

        Before 0.5.0 they were in a folder that its owner was free to empty, which must not halt an upgrade.
        So such a host is not waited for either, and the others decide.
        """
        if not shown.has_gap and shown.kept:
            if self._is_of_this_history(shown.kept[-1].saved):
                self._heard.add(host)
        elif not shown.has_gap and host in self._cluster.directory.suppliers.early_hosts:
            self._abstaining.add(host)

    def _is_of_this_history(self, receipt: bytes) -> bool:
        """A receipt of another generation is excused as undone, but it may be this store that was."""
        try:
            generation = Generation(*msgspec.msgpack.decode(receipt, type=Saved).generation)
        except msgspec.DecodeError:
            return False
        return generation in (Generation(), *self._logs.lineage.generations)

    def withholds(self, host: str) -> bool:
        """Whether it must get no receipt: one that has lost its own would then vouch with ours."""
        return self._state == "unproven" and host not in self._heard

    def may_know(self, host: str) -> bool:
        """Whether its terms may be saved. A new or early host would then be waited for, with no receipts."""
        return (
            self._state != "unproven"
            or host in self._known_hosts() - self._cluster.directory.suppliers.early_hosts
        )

    def puts_off_caller(self) -> bool:
        """Whether a broker from an unknown home must dial again. It may know of a loss, so it is awaited."""
        if not self._logs.saved_index(DIRECTORY):
            return False  # it may be all that keeps this broker from founding a second cluster
        if is_early := self._is_in_doubt() and self._tasks.now_s < self._sure_s + _MEETING_S:
            self._put_off_s = self._tasks.now_s
            self._logs.await_caller()
        return is_early

    def are_most_hosts(self, hosts: set[str]) -> bool:
        known = self._known_hosts()
        return 2 * len(known & hosts) > len(known)

    def end(self, sure_since_unix_s: float = math.inf) -> None:
        self.sure_since_unix_s = min(sure_since_unix_s, self._unix_s)
        if self._reported:
            log.info("the brokers are known to be current again")
        self._state, self._reported = "sure", False
        self._logs.note_vouched()

    async def review(self) -> None:
        if self._logs.losses or not self._is_in_doubt():
            return
        since_s = self._since_s
        answers = await self._ask_brokers()
        vouched = self._brokers_vouch(answers) or (await self._hosts_vouch() and not self._logs.parted())
        if since_s != self._since_s or self._logs.losses or not self._is_in_doubt() or self._has_rival():
            return
        if vouched and not self._logs.is_behind(DIRECTORY):
            sure = (each.sure_since_unix_s for each in answers if each and each.state == "sure")
            self.end(max(sure, default=math.inf))
        elif self._tasks.now_s > since_s + _PATIENCE_S and not self._reported:
            self._reported = True
            log.error("%s", self.doubt(for_operator=True))

    async def _ask_brokers(self) -> list[Vouching | None]:
        cluster, tasks = self._cluster, self._tasks
        names = sorted({*cluster.directory.brokers, cluster.name} - self._logs.written_off())
        question = Vouch(self._logs.overrides)
        asked = [tasks.spawn(cluster.peers.ask(name, question, Vouching, _ASKING_S)) for name in names]
        return [await answer for answer in asked]

    def _brokers_vouch(self, answers: list[Vouching | None]) -> bool:
        states = [each.state if each else None for each in answers]
        bearable = min(self._cluster.replicas, len(states)) // 2
        return "sure" in states or (None not in states and states.count("unproven") <= bearable)

    async def _hosts_vouch(self) -> bool:
        if not self._had_data:  # its own directory cannot say which hosts there are
            await self._cluster.directory_log.catch_up()
        now_s, known = self._tasks.now_s, self._known_hosts()
        if not known:
            return not self._had_data or now_s > max(self._since_s, self._put_off_s) + 2 * _DIALLING_S
        if self._state == "absent" and now_s > self._since_s + _STALE_S:
            self._heard.update(host.name for host in self._hosts_on_call() if host.quiet_s < _STALE_S)
        if 2 * len(known & self._heard) > len(known - (self._abstaining - self._heard)):
            self._quorum_s = min(self._quorum_s, now_s)
        has_searched = now_s > self._awaited_s + _ASKING_S  # for the records that their receipts show
        return has_searched and now_s > max(self._quorum_s, self._put_off_s) + _DIALLING_S

    @property
    def has_most_hosts(self) -> bool:
        reachable = {host.name for host in self._cluster.masters.hosts if host.reachable}
        return not self._known_hosts() or self.are_most_hosts(reachable)

    async def hears_most_hosts(self) -> bool:
        """Those would tell any broker that is written off here, but runs on."""
        until_s = self._tasks.now_s + 2 * _DIALLING_S
        while not self.has_most_hosts:
            if self._tasks.now_s > until_s:
                return False
            await self._tasks.sleep(_POLL_S)
        return True

    def _known_hosts(self) -> set[str]:
        """Those that have offered a model, and are neither short-lived, nor gone by revocation or leave."""
        suppliers = self._cluster.directory.suppliers.closings.values()
        return {host for each in suppliers for host in each.lasting if each.statements[host].terms}

    def doubt(self, for_operator: bool = False) -> str | None:
        """Why this broker serves nobody. One that has no majority says that instead, where it can."""
        if self.state == "sure" or self._logs.losses:
            return None
        if self._logs.parted():
            return halt.explanation_of_parting(self._logs)
        if self._state == "absent" and self._is_alone():
            return None
        known = self._known_hosts()
        awaited = "most hosts to dial"
        if for_operator:  # their names show which suppliers the cluster has
            awaited += f" (missing: {listed(sorted(known - self._heard))})"
        peers = listed(self._logs.waiting_for(DIRECTORY)) or "each other"
        return (
            "the brokers cannot tell whether their data is current, as most of them have restarted or were "
            f"out of touch; waiting for {awaited if known - self._heard else peers}. "
            "If that cannot be, an operator must decide; `convoy broker override` says more"
        )

    async def settle(self, limit_s: float = _PATIENCE_S) -> None:
        """Waits while a doubt is young."""
        until_s = self._tasks.now_s + (0 if self._has_rival() else limit_s)
        while self.doubt() and self._tasks.now_s < min(until_s, self._since_s + _PATIENCE_S):
            await self._tasks.sleep(_POLL_S)

    async def require_no_doubt(self, limit_s: float = _PATIENCE_S, for_operator: bool = False) -> None:
        await self.settle(limit_s)
        if doubt := self.doubt(for_operator):
            raise Unavailable(doubt)

    async def find_shown_entries(self) -> None:
        """Of a broker that has just caught up: raises Unavailable if a receipt shows that it has not."""
        until_s = self._tasks.now_s + _SEARCHING_S
        while self._logs.is_behind(DIRECTORY) and not self._logs.losses:
            if self._tasks.now_s > until_s:
                raise Unavailable("the brokers have yet to find an entry of the directory that was saved")
            await self._tasks.sleep(_POLL_S)
