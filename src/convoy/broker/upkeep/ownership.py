"""Which archives this cluster may change. See journal/archive-and-restores.md.

A copy of a cluster has all its keys and data. What tells it apart is that it lies elsewhere, lacks later
entries of the directory, or has needed an override. The owner's mark names all three. For a clone
that shows none of these, see `boots`.
"""

import hashlib
import logging
import math
import socket
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Literal, NamedTuple

from convoy.broker.archive import marks
from convoy.broker.archive.marks import Mark
from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.entries import Vouched
from convoy.broker.storage.witness import BOOT_ID
from convoy.broker.upkeep import boots
from convoy.broker.upkeep.reading_back import have_read_back
from convoy.errors import Refused, Unavailable
from convoy.log.model import DIRECTORY, START, Generation, Position
from convoy.text import listed
from convoy.wire.messages.peers import ReadBack

log = logging.getLogger(__name__)

PERIOD_S = 0.25  # so soon after a `keep`, a backup from before it is shut out
_LOOK_S = 2.0
_BID_S = 7.0  # in which an owner that is still running refuses a bid
_REST_S = 20.0  # of a broker that could not write a mark
_SIGHTING = 10_000  # what one takes off a handicap, which outweighs all else in it

_Right = Literal[
    "owner", "unmarked", "heir", "stranger", "empty", "unmounted", "untried", "unclaimed", "unwritable"
]
_CLAIM = "`convoy broker claim-archive`"
_SUSPENDED = (
    "Open invitations are void, and the retention, if there is one, is suspended until `convoy broker "
    "retention` sets it again. After a restore, first have customers repeat each `keep` since the backup."
)
_INHERITED = (
    "takes new batches, but nothing in it is deleted, as there was an override, or all the brokers' machines "
    f"have restarted. If these brokers are the real ones, and not on trial, run {_CLAIM}"
)
_TROUBLES: dict[_Right, str] = {
    "heir": "is only read until the brokers have taken it over, in a few seconds",
    "stranger": "is only read, as these brokers were restored or moved, or are of another cluster than its "
    f"owner. If they are now the real ones, and not on trial, run {_CLAIM}",
    "empty": "is empty, as under a missing mount. Mount it or, if it is new or lost for good, run "
    "`convoy broker claim-archive --accept-loss`",
    "unmounted": "has no mark here, and other brokers see more of the archives. Check its mount",
    "untried": "has no mark, and gets one once most of the brokers' machines are seen to share it. If this "
    "lasts, check its mount, and that each broker.toml names it",
    "unclaimed": "is only read, as it names no owner, as after an upgrade. If these brokers "
    f"are the real ones, and not on trial, run {_CLAIM}",
    "unwritable": "is only read until it takes its owner's mark",
}


def _digest(*facts: object) -> str:
    return hashlib.sha256(repr(facts).encode()).hexdigest()[:12]


def home(cluster_id: str, data: Path) -> str:
    """Two brokers that run at once have different ones, unless a whole machine was cloned."""
    machine_id = Path("/etc/machine-id")
    machine = machine_id.read_bytes() if machine_id.exists() else b""
    return _digest(cluster_id, machine, socket.gethostname(), str(data.resolve()))


def boot(home: str) -> str:
    """A clone has another, unless its memory was cloned too."""
    return _digest(home, BOOT_ID.read_bytes())


def is_settled(cluster: Cluster) -> bool:
    """Until an override is, runs may yet come back."""
    return not cluster.logs.losses and cluster.directory.settled_overrides >= cluster.logs.overrides


class Access(NamedTuple):
    """How the archives stood just now."""

    readable: dict[str, str]  # those that answered, each with the `archive_id` of its mark
    owned: list[str]  # those of them that may be changed
    trouble: str  # unless all take new batches
    was_taken_over: bool = False
    is_contested: bool = False  # some archive's mark is another cluster's, or of a later time
    writable: tuple[str, ...] = ()  # the owned ones, and those that may only be added to
    awaits_claim: str = ""  # says which only take new batches, as these brokers may be clones


class Ownership:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self.home = self.boot = ""  # the shell sets them
        self.began_empty = not cluster.logs.saved_index(DIRECTORY)
        self.access = Access({}, [], "")  # by the last `survey`
        self._cluster = cluster
        self._stores = cluster.archive.stores
        self._random = random
        self._looked_at, self._looked_s = START, -math.inf
        self._bids_s: dict[tuple[str, str], float] = {}  # by archive and era: when this broker made it
        self._unseen = 0  # by the last look: the archives that did not answer, plus those that showed no mark
        self._rests_until_s = -math.inf
        self._trials: dict[str, Future[None]] = {}  # by archive: the last `_try`

    @property
    def era(self) -> str:
        generation, vouched = Generation(), self._cluster.directory_log.vouched_position
        is_first = generation == Generation() and vouched == START
        return "" if is_first else _digest(*vouched)

    @property
    def handicap(self) -> int:
        """How badly this broker reaches the archives. It only serves to compare brokers.

        Sightings count most: one for each archive that answers, and one for its mark. Next come the archives
        in its file, as a batch must reach them all, and last whether it could write.
        """
        named, rests = len(self._stores.all), self._cluster.tasks.now_s < self._rests_until_s
        return rests - 2 * named - _SIGHTING * (2 * named - self._unseen)

    def _others_see_more(self) -> bool:
        """By a sighting or more. An archive with no mark may then be this machine's empty mount point."""
        others = (beat for name, beat in self._cluster.peers.beats.items() if name != self._cluster.name)
        return any(self.handicap - beat.archive_handicap > _SIGHTING / 2 for beat in others)

    def ablest(self) -> list[str]:
        """The brokers to which the archives' work falls: those that are best placed to do it."""
        peers = self._cluster.peers
        willing = peers.willing()
        ranks = {n: (n not in willing, b.archive_handicap) for n, b in peers.beats.items() if b.has_archive}
        best = min(ranks.values(), default=None)
        return sorted(name for name, rank in ranks.items() if rank == best)

    @property
    def is_keeper(self) -> bool:
        """Whether it falls to this broker to write the marks. Two that both do so do no harm."""
        own = [self._cluster.name]
        return self.ablest()[:1] == own and bool(self._cluster.peers.willing(own))

    async def survey(self) -> Access:
        await self._look()
        return self.access

    async def review(self) -> None:
        if is_settled(self._cluster):
            await boots.review(self._cluster)
        position, now_s = self._cluster.directory_log.results_position, self._cluster.tasks.now_s
        is_due = position != self._looked_at or now_s >= self._looked_s + _LOOK_S
        if self._stores.all and is_due and self.is_keeper and is_settled(self._cluster):
            self._looked_at, self._looked_s = position, now_s
            for name, (right, listing) in (await self._look()).items():
                with suppress(Unavailable):
                    await self._keep(name, right, listing)

    async def claim(self, accept_loss: bool) -> str:
        """On an operator's word. Gives the answer."""
        if not any(beat.has_archive for beat in self._cluster.peers.beats.values()):
            raise Refused("there is no archive to claim; set `archive` in broker.toml")
        undone, found = "", await self._claimable(accept_loss)
        if any(right != "owner" for right, _ in found.values()):
            await self._cluster.directory_log.propose(Vouched(self._cluster.directory.version))
            undone = f".\n{_SUSPENDED}"
        await boots.record(self._cluster)
        for name, (right, listing) in (await self._claimable(accept_loss)).items():
            if right != "owner":
                await self._mark(name, listing, takes_over=True)
            if self.era:
                await self._put(name, marks.claim(self.era))
        if not (access := await self.survey()).owned:
            raise Unavailable(access.trouble)
        rest = f". Repeat this once the rest is back: {access.trouble}" if access.trouble else ""
        return f"these brokers, and no others, may now change {listed(access.owned)}{rest}{undone}"

    async def _claimable(self, accept_loss: bool) -> dict[str, tuple[_Right, set[str]]]:
        found = await self._look()
        rights = {right for right, _ in found.values()}
        if "unmounted" in rights:
            raise Unavailable(f"other brokers see more of the archives than {self._cluster.name} does")
        if "empty" in rights and not accept_loss:  # with a mark, it would count as read
            raise Refused(self.access.trouble)
        return found

    async def _look(self) -> dict[str, tuple[_Right, set[str]]]:
        listings, troubles = await self._stores.roll_call()
        await self._cluster.directory_log.catch_up()  # with every entry that those marks can name
        if not is_settled(self._cluster):
            raise Unavailable("the brokers have yet to settle an override")
        rights = {name: self._right(listing) for name, listing in listings.items()}
        unmarked = [name for name, right in rights.items() if right == "unmarked"]
        self._note_sightings(listings)
        if self._others_see_more():
            rights.update((name, "unmounted") for name in unmarked)
        elif "stranger" in rights.values() and "owner" not in rights.values():
            rights.update((name, "stranger") for name in unmarked)
        elif unmarked and len(unmarked) == len(rights):
            rights = await self._begin(listings, troubles)
            self._note_sightings(listings)
        else:
            rights.update((name, "untried") for name in unmarked)
        troubles += (f"{name} {_TROUBLES[right]}" for name, right in rights.items() if right in _TROUBLES)
        tops = {name: found[-1] for name, listing in listings.items() if (found := marks.among(listing))}
        bid, claim = marks.bid(self.era), marks.claim(self.era)
        open_to_us = [name for name, right in rights.items() if right not in _TROUBLES]
        inherited = [name for name in open_to_us if bid in listings[name] and claim not in listings[name]]
        if not boots.are_originals(self._cluster):
            inherited = open_to_us
        self.access = Access(
            {name: tops[name].archive_id if name in tops else "" for name in listings},
            [name for name in open_to_us if name not in inherited],
            "; ".join(troubles),
            any(rights[name] == "owner" and top.term > 1 for name, top in tops.items()),
            "stranger" in rights.values(),
            tuple(open_to_us),
            "; ".join(f"{name} {_INHERITED}" for name in inherited),
        )
        return {name: (rights[name], listing) for name, listing in listings.items()}

    def _note_sightings(self, listings: dict[str, set[str]]) -> None:
        marked = sum(bool(marks.among(listing)) for listing in listings.values())
        self._unseen = 2 * len(self._stores.all) - len(listings) - marked

    async def _begin(self, listings: dict[str, set[str]], troubles: list[str]) -> dict[str, _Right]:
        """Where no archive has a mark. Only new ones are taken, and get theirs before any batch."""
        rights: dict[str, _Right] = dict.fromkeys(listings, "unwritable")
        new = []
        for name in listings:
            try:
                if await self._has_batches(name):
                    return dict.fromkeys(listings, "unclaimed")
                new.append(name)
            except Unavailable as error:
                troubles.append(str(error))
        if self._cluster.directory.seals or self._cluster.directory.may_lack_batches:
            return dict.fromkeys(listings, "empty")
        if not boots.are_originals(self._cluster):  # the real ones may have yet to mark it
            return dict.fromkeys(listings, "unclaimed")
        for name in new:
            try:
                await self._keep(name, "unmarked", listings[name])
                listings[name], rights[name] = await self._stores.listing(name, marks.FOLDER), "owner"
            except Unavailable as error:
                troubles.append(str(error))
        return rights

    async def _has_batches(self, name: str) -> bool:
        return any(batches.split(each) == (each, None) for each in await self._stores.folders(name))

    async def _try(self, name: str) -> None:
        """Gives an archive its first mark, unless it may be one machine's empty mount point."""
        stores, data = self._stores, self._cluster.name.encode()
        with suppress(Unavailable):
            if not await self._has_batches(name):
                probe = f"probe-{hashlib.sha256(data).hexdigest()}"
                others = tuple(each for each in stores.all if each != name)
                await self._put(name, probe, data)
                try:
                    await have_read_back(self._cluster, ReadBack(marks.FOLDER, probe, others))
                finally:
                    await stores.delete(name, marks.FOLDER, [probe])
            if (found := (await self._look()).get(name)) and found[0] == "untried":
                await self._keep(name, "unmarked", found[1])

    def _right(self, listing: set[str]) -> _Right:
        if not (found := marks.among(listing)):
            return "unmarked"
        top, era = found[-1], self.era
        if not any(beat.home in top.homes for beat in self._cluster.peers.beats.values()):
            return "stranger"
        if top.era == era:
            return "owner" if top.digest == self._entry_digest((top.epoch, top.entry)) else "stranger"
        is_spent = any(each.era == era for each in found) or marks.refusal(marks.bid(era)) in listing
        return "heir" if era and not is_spent else "stranger"

    def _entry_digest(self, position: Position) -> str:
        record = self._cluster.logs.saved_record(DIRECTORY, position)
        return hashlib.sha256(record.data).hexdigest()[:12] if record else ""

    async def _keep(self, name: str, right: _Right, listing: set[str]) -> None:
        if right == "heir":
            era, tasks = self.era, self._cluster.tasks
            if marks.bid(era) not in listing:
                await self._put(name, marks.bid(era))
            elif tasks.now_s >= self._bids_s.setdefault((name, era), tasks.now_s) + _BID_S:
                await self._mark(name, listing, takes_over=True)
        elif right == "untried":
            if name not in self._trials or self._trials[name].done:  # a peer that hangs holds up no mark
                self._trials[name] = self._cluster.tasks.spawn(self._try(name))
        elif right not in _TROUBLES:
            await self._mark(name, listing)
            if right == "unmarked":
                await self._stores.keep_reserve(name)
            for bid in sorted(file for file in listing if file.startswith(marks.bid(""))):
                if bid != marks.bid(self.era) and marks.refusal(bid) not in listing:
                    log.warning("a copy of this cluster has tried to take over %s", name)
                    await self._put(name, marks.refusal(bid))

    async def _mark(self, name: str, listing: set[str], takes_over: bool = False) -> None:
        """The last mark of each earlier term stays, so that no era takes over twice."""
        cluster, found = self._cluster, marks.among(listing)
        position = cluster.directory_log.results_position
        digest = self._entry_digest(position)
        if not is_settled(cluster) or (position != START and not digest):
            raise Unavailable("the directory cannot be read now")
        if not takes_over and self._right(listing) in _TROUBLES:  # an override has come since the look
            return
        old = found[-1] if found else Mark(1, 0, 0, "", "", f"{self._random.getrandbits(32):08x}", ())
        homes = self._homes(() if takes_over else old.homes)
        new = Mark(old.term + takes_over, *position, digest, self.era, old.archive_id, homes)
        if new not in found:
            await self._put(name, new.file)
            if len(listing) > len(found) and await self._stores.listing(name, marks.FOLDER) == {new.file}:
                await self._stores.delete(name, marks.FOLDER, [new.file])
                raise Unavailable(f"{name} has lost its files since the last look, as when a mount goes")
        outdated = [each.file for each in found if each.term == new.term and each != new]
        await self._stores.delete(name, marks.FOLDER, outdated)
        if takes_over:
            log.warning("these brokers have taken over the archive %s", name)

    def _homes(self, old: tuple[str, ...]) -> tuple[str, ...]:
        """One broker's of each site, then of each machine, so that whatever survives a loss is among them."""
        brokers, beats = self._cluster.directory.staying(), self._cluster.peers.beats
        up = {beats[name].home: where for name, where in sorted(brokers.items()) if name in beats}
        by_site = {where.site: home for home, where in up.items()}
        by_machine = {where.machine: home for home, where in up.items()}
        of_absent = () if beats.keys() >= brokers.keys() else old
        homes = dict.fromkeys([self.home, *by_site.values(), *by_machine.values(), *of_absent, *up])
        return tuple(sorted([home for home in homes if home][: marks.MOST_HOMES]))

    async def _put(self, name: str, file: str, data: bytes = b"") -> None:
        try:
            await self._stores.put(name, marks.FOLDER, file, data, may_use_reserve=True)
        except Unavailable:
            self._rests_until_s = self._cluster.tasks.now_s + _REST_S
            raise
