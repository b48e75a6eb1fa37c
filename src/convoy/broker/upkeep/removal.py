"""What the directory's master does about brokers that are leaving, and about runs that are missing.

A broker is forgotten only on the word of those that stay. Its own silence shows nothing.
"""

import logging
from contextlib import suppress

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.entries import BrokerRemoved
from convoy.broker.runs import replica_survey
from convoy.broker.upkeep import lost_logs
from convoy.errors import Unavailable
from convoy.text import listed

log = logging.getLogger(__name__)

_COUNT_AGAIN_S = 2.0
_VOUCH = ". If others were only rebooted since, run `convoy broker vouch`"


class BrokerRemoval:
    """Forgets leaving brokers once the others hold every log."""

    def __init__(self, cluster: Cluster) -> None:
        self.delay = ""  # why the leaving brokers are not forgotten yet, if this is the directory's master
        self._cluster = cluster
        self._checked_lives: dict[str, int] = {}

    async def settle(self) -> None:
        cluster, directory = self._cluster, self._cluster.directory
        if cluster.directory_log.epoch is None or not directory.leaving:
            self.delay = ""
        if cluster.directory_log.epoch is None:
            return
        if directory.is_giving_up:
            with suppress(Unavailable):  # it waits for every broker that stays
                await lost_logs.rebuild(cluster)
        elif self._checked_lives != cluster.logs.lives:
            await self._look_for_losses()
        if directory.leaving:
            try:
                self.delay = await self._forget_leaving()
            except Unavailable as error:
                self.delay = str(error)

    async def _look_for_losses(self) -> None:
        """A log that has moved, and then lost every copy with its members' disks, has nobody to miss it."""
        cluster, directory, lives = self._cluster, self._cluster.directory, self._cluster.logs.lives
        version = directory.brokers_version
        brokers = directory.brokers.keys()
        if not brokers <= cluster.peers.beats.keys():
            return
        removed = directory.counted_out
        missing = await replica_survey.twice(
            cluster,
            brokers,
            lambda name, copies: (
                replica_survey.is_nowhere(copies, removed) and directory.stage(name) >= Stage.OPEN
            ),
            lambda shelf: bool(shelf.members) and removed.isdisjoint(shelf.members),
        )
        if version == directory.brokers_version:
            self._checked_lives = lives
            for name in sorted(missing):
                evidence = f"the brokers have lost run {name}, or have old copies only"
                log.error("%s; see `convoy broker give-up`", evidence)
                # The directory knows only where a log began. It may have been on any brokers since.
                cluster.logs.note_loss(evidence, list(brokers))

    async def _forget_leaving(self) -> str:
        """Returns what stands in the way, in words for an operator."""
        cluster, directory, beats = self._cluster, self._cluster.directory, self._cluster.peers.beats
        version, staying, leaving = directory.brokers_version, directory.machines(), sorted(directory.leaving)
        if down := sorted(staying.keys() - beats.keys()):
            return f"every broker that stays must say what it holds. Start or remove {listed(down)}"
        if any(beats[name].settled_version != version for name in staying):
            awaited = sorted({name for beat in beats.values() for name in beat.moves_wait_for})
            if not awaited:
                return "logs are being copied"
            text = f"logs cannot move without {listed(awaited)}{self._full_disks()}"
            return text + self._advice(directory.leaving.intersection(awaited))
        counted: list[str] = []
        while len(counted) < len(directory.batches):
            new = list(directory.batches)[len(counted) :]
            found = replica_survey.take(cluster, new, staying, directory.version)
            if unsafe := [
                name async for name, copies in found if not replica_survey.is_safe_on(copies, staying)
            ]:
                self.delay = self._explain(unsafe)
                await cluster.tasks.sleep(_COUNT_AGAIN_S)
                return self.delay
            counted += new
        for name in leaving:
            await cluster.directory_log.propose(BrokerRemoved(name, len(counted)))
            if name in directory.removed:
                log.info("broker removed", extra={"removed": name})
        return ""

    def _full(self) -> list[str]:
        return sorted(name for name, beat in self._cluster.peers.beats.items() if beat.lacks_room)

    def _full_disks(self) -> str:
        if not (full := self._full()):
            return ""
        return f". There is no room on {listed(full)}: free some space there, or use `convoy delete`"

    def _explain(self, unsafe: list[str]) -> str:
        text = f"the brokers that stay do not hold {listed(unsafe)} yet{self._full_disks()}"
        return text + self._advice(self._cluster.directory.leaving)

    def _advice(self, awaited: set[str]) -> str:
        working = {*self._cluster.peers.willing(), *self._full()}
        if not (absent := sorted(awaited - working - self._cluster.directory.lost)):
            return _VOUCH if awaited & self._cluster.directory.lost else ""
        command = f"convoy broker give-up {' '.join(absent)}"
        return f". Bring back {listed(absent)}, or see what `{command}` would lose"
