"""Keeps a broker from serving until it has reason to think that its cluster is the current one.

Brokers that were restored together agree with each other, and only outsiders know better. So a broker that
starts without its witness is in doubt. So is one that was stopped, paused or cut off, as the others may have
been restored meanwhile. The doubt ends when one of these has happened:

- A broker that is not in doubt has answered.
- Most of the directory's members have answered, and have proven their disks current.
- Every broker has answered, and too few disks can be old to matter.
- Most of the known hosts have dialled, with receipts that show no loss.
- An operator has vouched.

A new cluster has no hosts to wait for. But if it starts long after its keys were made, its brokers may have
been reinstalled from their first files, and be cut off from the real cluster. Only an operator can tell.
"""

import logging
import math
from collections.abc import Iterator

from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.log.model import DIRECTORY
from convoy.master.placement.host import Host
from convoy.scenario.model import own_models
from convoy.text import listed
from convoy.wire.messages.peers import GetDoubt, StartupState
from convoy.wire.messages.receipts import Receipts

log = logging.getLogger(__name__)

REVIEW_S = 0.1
_ABSENCE_S = 3.0  # no operator restores other brokers in less
_DIALLING_S = 1.25  # a host that has dialled one broker has tried all the others this much later
_STALE_S = 0.5  # after a pause, what had been waiting in the sockets has been read
_PATIENCE_S = 5.5  # for the hosts to dial, and for a record that they show to be fetched or found to be lost
_SEARCHING_S = 3.0
_ASKING_S = 0.5
_POLL_S = 0.05
_FOUNDING_S = 86_400.0


class StartupCheck:
    """One broker's doubt. Call `tick` at every tick, and `review` every REVIEW_S."""

    def __init__(self, cluster: Cluster, unix_s: float) -> None:
        self.keys_made_at = math.inf  # the Unix time of the cluster's root. Its broker sets it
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
        self._awaited_s = -math.inf  # when the logs last waited for a caller
        self._reported = False
        if self._had_data:
            logs.await_caller()

    @property
    def state(self) -> StartupState:
        self.tick(self._unix_s)  # a question may be the first thing that a broker does after a pause
        return self._state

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
            self._in_touch_s = max(self._in_touch_s, now_s - min(quiet_s))  # its receipts would show a loss
        if self._logs.awaits_caller():
            self._awaited_s = now_s
        was_absent = paused or now_s - self._in_touch_s > _ABSENCE_S
        if self._state != "unproven" and was_absent:
            self._state, self._since_s, self._quorum_s = "absent", now_s, math.inf
            self._heard.clear()
            self._abstaining.clear()

    @property
    def needs_hosts(self) -> bool:
        """Whether no link to a host may rest."""
        return self._state != "sure" or self._is_alone()

    def _hosts_on_call(self) -> Iterator[Host]:
        hosts = (host for host in self._cluster.masters.hosts if not own_models.is_own(host.name))
        return (host for host in hosts if host.connected and not host.rests)

    @property
    def has_lasting_doubt(self) -> bool:
        return self._reported and self.doubt() is not None

    def _is_in_doubt(self) -> bool:
        return self.state != "sure"

    def _is_alone(self) -> bool:
        members = set(self._logs.members(DIRECTORY))
        return bool(members) and 2 * len(members & self._logs.alive()) <= len(members)

    def host_dialled(self, host: str, shown: Receipts) -> None:
        """A known host has had receipts, so one that shows none has lost them, and cannot vouch.

        Before 0.5.0 they were in a folder that its owner was free to empty, which must not halt an upgrade.
        So such a host is not waited for either, and the others decide.
        """
        if not shown.has_gap and shown.kept:
            self._heard.add(host)
        elif not shown.has_gap and host in self._cluster.directory.suppliers.early_hosts:
            self._abstaining.add(host)

    def withholds(self, host: str) -> bool:
        """Whether it must get no receipt: one that has lost its own would then vouch with ours.

        A customer's own host never gets one, as they tell of other companies' runs.
        """
        return own_models.is_own(host) or (self._state == "unproven" and host not in self._heard)

    def may_know(self, host: str) -> bool:
        """Whether its terms may be saved. A new or early host would then be waited for, with no receipts."""
        return (
            self._state != "unproven"
            or host in self._known_hosts() - self._cluster.directory.suppliers.early_hosts
        )

    def end(self) -> None:
        if self._reported:
            log.info("the brokers are known to be current again")
        self._state, self._reported = "sure", False
        self._logs.note_vouched()

    async def review(self) -> None:
        if self._logs.losses or not self._is_in_doubt():
            return
        since_s = self._since_s
        answers = await self._ask_brokers()
        vouched = self._brokers_vouch(answers) or (await self._hosts_vouch())
        if since_s != self._since_s or self._logs.losses or not self._is_in_doubt():
            return
        if vouched and not self._logs.is_behind(DIRECTORY):
            self.end()
        elif self._tasks.now_s > since_s + _PATIENCE_S and not self._reported:
            self._reported = True
            log.error("%s", self.doubt(for_operator=True))

    def answer(self) -> StartupState:
        """To a peer that is in doubt."""
        return "unproven" if self._logs.losses else self.state

    async def _ask_brokers(self) -> dict[str, str | None]:
        cluster, tasks = self._cluster, self._tasks
        names = sorted({*cluster.directory.brokers, cluster.name} - cluster.directory.lost)
        asked = {name: tasks.spawn(cluster.peers.ask(name, GetDoubt(), str, _ASKING_S)) for name in names}
        return {name: await answer for name, answer in asked.items()}

    def _brokers_vouch(self, answers: dict[str, str | None]) -> bool:
        states, members = list(answers.values()), self._logs.members(DIRECTORY)
        if "sure" in states or 2 * sum(answers.get(name) == "absent" for name in members) > len(members):
            return True
        return (
            None not in states and states.count("unproven") <= min(self._cluster.replicas, len(states)) // 2
        )

    async def _hosts_vouch(self) -> bool:
        if not self._had_data:  # its own directory cannot say which hosts there are
            await self._cluster.directory_log.catch_up()
        now_s, known = self._tasks.now_s, self._known_hosts()
        if self._may_be_second_founding():
            return False
        if not known:
            return not self._had_data or now_s > self._since_s + 2 * _DIALLING_S
        if self._state == "absent" and now_s > self._since_s + _STALE_S:
            self._heard.update(host.name for host in self._hosts_on_call() if host.quiet_s < _STALE_S)
        if 2 * len(known & self._heard) > len(known - (self._abstaining - self._heard)):
            self._quorum_s = min(self._quorum_s, now_s)
        has_searched = now_s > self._awaited_s + _ASKING_S  # for the records that their receipts show
        return has_searched and now_s > self._quorum_s + _DIALLING_S

    def _may_be_second_founding(self) -> bool:
        is_late = self._state == "unproven" and self._unix_s > self.keys_made_at + _FOUNDING_S
        return is_late and not (self._cluster.directory.batches or self._known_hosts())

    def _known_hosts(self) -> set[str]:
        """Those that have offered a model, and are neither short-lived, nor gone by revocation or leave."""
        suppliers = self._cluster.directory.suppliers.closings.values()
        return {host for each in suppliers for host in each.lasting if each.statements[host].terms}

    def doubt(self, for_operator: bool = False) -> str | None:
        """Why this broker serves nobody. One that has no majority says that instead, where it can."""
        if self.state == "sure" or self._logs.losses:
            return None
        if self._state == "absent" and self._is_alone():
            return None
        if self._may_be_second_founding() and not self._logs.waiting_for(DIRECTORY):
            return (
                "the brokers know of no host and no batch, though their keys are over a day old. If they "
                "were reinstalled, stop them until they can reach the cluster's other brokers, and empty "
                "their `data`. If the cluster is new, an operator starts it with `convoy broker vouch`"
            )
        known = self._known_hosts()
        awaited = "most hosts to dial"
        if for_operator:  # their names show which suppliers the cluster has
            awaited += f" (missing: {listed(sorted(known - self._heard))})"
        peers = listed(self._logs.waiting_for(DIRECTORY)) or "each other"
        return (
            "the brokers cannot tell whether their data is current, as most of them have restarted or were "
            f"out of touch; waiting for {awaited if known - self._heard else peers}. "
            "If that cannot be, and nothing was restored, an operator can run `convoy broker vouch`"
        )

    async def settle(self, limit_s: float = _PATIENCE_S) -> None:
        """Waits while a doubt is young."""
        until_s = self._tasks.now_s + limit_s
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
