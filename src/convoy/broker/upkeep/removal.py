"""What the directory's master does about brokers that are leaving, and about runs that no broker holds.

A broker is forgotten only on the word of those that stay. Its own silence shows nothing.
"""

import logging

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.entries import BrokerLeaving, BrokerRemoved, Deleted, LogsFound, LossesSettled
from convoy.broker.runs import replica_survey
from convoy.broker.runs.unread_archive import has_archive
from convoy.broker.upkeep.retrieval import find_again
from convoy.errors import Unavailable
from convoy.text import listed
from convoy.wire.messages.peers import FindSeal

log = logging.getLogger(__name__)

_COUNT_AGAIN_S = 2.0
_FINDING_S = 30.0
_HELPERS = 2  # other brokers that look into the archives at each count, if this one cannot


class BrokerRemoval:
    """Forgets leaving brokers once the others hold every log, and ends the runs that no broker holds."""

    def __init__(self, cluster: Cluster) -> None:
        self.delay = ""  # why the leaving brokers are not forgotten yet, if this is the directory's master
        self.archive_trouble = ""  # likewise, if an archive keeps an override from being settled
        self._cluster = cluster
        self._turn = 0
        self._checked_lives: dict[str, int] = {}

    async def settle(self) -> None:
        cluster, directory = self._cluster, self._cluster.directory
        if cluster.directory_log.epoch is None or not directory.leaving:
            self.delay = ""
        if cluster.directory_log.epoch is None or directory.settled_overrides >= cluster.logs.overrides:
            self.archive_trouble = ""
        if cluster.directory_log.epoch is None:
            return
        for name in sorted((cluster.logs.written_off() & directory.brokers.keys()) - directory.leaving):
            await cluster.directory_log.propose(BrokerLeaving(name))
        if directory.settled_overrides < cluster.logs.overrides or cluster.logs.open_generation:
            await self._end_lost_runs()
        elif self._checked_lives != cluster.logs.lives:
            await self._look_for_losses()
        if directory.leaving:
            try:
                self.delay = await self._forget_leaving()
            except Unavailable as error:
                self.delay = str(error)

    async def _end_lost_runs(self) -> None:
        """A log that begins again empty is ended by its master, as that of a lost run."""
        cluster, directory, overrides = self._cluster, self._cluster.directory, self._cluster.logs.overrides
        brokers, settled = directory.brokers.keys() - cluster.logs.written_off(), True
        generation = cluster.logs.open_generation
        if not brokers <= cluster.peers.beats.keys() or (
            generation and not cluster.logs.have_joined(brokers)
        ):
            return
        found: list[str] = []  # the logs of runs whose admission the directory has lost
        unsure: set[str] = set()
        async for name, copies in replica_survey.take(
            cluster, list(directory.batches), brokers, directory.version, waiting=True
        ):
            if any(copy.deleted for copy in copies.values()):
                # The override has undone its batch's seal or its deletion, but nothing brings the log back.
                batch, index = batches.split(name)
                try:
                    if batch not in unsure and not await self._is_archived(batch):
                        entry = Deleted(batch, None if directory.is_table(name) else index, is_inferred=True)
                        await cluster.directory_log.propose(entry)
                except Unavailable as error:
                    log.error("cannot tell whether %s was archived or deleted: %s", batch, error)
                    unsure.add(batch)
                    self.archive_trouble = (
                        f"{error}. Queued runs wait, as after the override only the archives can say whether "
                        f"{batch} was deleted. If one is lost for good, take it out of each broker.toml"
                    )
            elif directory.stage(name) < Stage.ADMITTED:
                found += [name] * any(copy.is_known for copy in copies.values())
            elif replica_survey.is_nowhere(copies):
                settled = False
                # Founders that are all still there elect a master by themselves.
                if not any(copy.members and brokers.issuperset(copy.members) for copy in copies.values()):
                    cluster.logs.revive(name)
        if found:
            await cluster.directory_log.propose(LogsFound(found))
        elif settled and not unsure:
            await cluster.directory_log.propose(LossesSettled(overrides, generation, has_archive(cluster)))
        else:
            await cluster.tasks.sleep(_COUNT_AGAIN_S)

    async def find_seal(self, question: FindSeal) -> bool | None:
        try:
            await self._cluster.directory_log.catch_up()
            return await find_again(self._cluster, question.batch)
        except Unavailable:
            return None

    async def _is_archived(self, batch: str) -> bool:
        """The others are asked in turns, as nobody surveys the archives until the override is settled."""
        cluster = self._cluster
        try:
            return await find_again(cluster, batch)
        except Unavailable:
            others = sorted(n for n, b in cluster.peers.beats.items() if b.has_archive and n != cluster.name)
            for _ in others[:_HELPERS]:
                self._turn += 1
                peer = others[self._turn % len(others)]
                if (found := await cluster.peers.ask(peer, FindSeal(batch), bool, _FINDING_S)) is not None:
                    return bool(found)
            raise

    async def _look_for_losses(self) -> None:
        """A log that has moved, and then lost every copy with its members' disks, has nobody to miss it."""
        cluster, directory, lives = self._cluster, self._cluster.directory, self._cluster.logs.lives
        version, overrides = directory.brokers_version, cluster.logs.overrides
        brokers = directory.brokers.keys() - cluster.logs.written_off()
        if not brokers <= cluster.peers.beats.keys():
            return
        removed = directory.counted_out - cluster.logs.written_off()
        suspects, missing = list(directory.batches), None
        for _ in range(2):  # one count can miss a log that moves between two answers
            found = replica_survey.take(cluster, suspects, brokers, directory.version)
            lacking = {
                name
                async for name, copies in found
                if replica_survey.is_nowhere(copies, removed) and directory.stage(name) >= Stage.OPEN
            }
            missing = lacking if missing is None else missing & lacking
            suspects = sorted({batches.split(name)[0] for name in missing})
        if (version, overrides) == (directory.brokers_version, cluster.logs.overrides):
            self._checked_lives = lives
            if missing:
                cluster.logs.note_loss(f"the brokers have lost run {min(missing)}, or have old copies only")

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
            return f"logs cannot move without {listed(awaited)}{self._full_disks()}"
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
        cluster = self._cluster
        text = f"the brokers that stay do not hold {listed(unsafe)} yet{self._full_disks()}"
        working = {*cluster.peers.willing(), *self._full()}
        absent = cluster.directory.leaving - working - cluster.logs.written_off()
        if absent:
            text += (
                f". Bring back {listed(sorted(absent))}, or see what `convoy broker override "
                f"{' '.join(sorted(absent))}` would lose"
            )
        return text
