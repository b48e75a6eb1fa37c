"""The models that a host offers: a folder of FMUs that the owner may change at any time."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from msgspec import structs

from convoy.fmi.package.model import Access
from convoy.fmi.package.platform import platform_id
from convoy.host.base import checked_file
from convoy.host.models.model_folder import TWINS, Files, is_alike, is_copied_anew, is_in, scan
from convoy.host.models.on_offer import OnOffer
from convoy.host.models.pins import Key, Pinned
from convoy.host.models.preparer_pool import PreparerPool
from convoy.host.models.recheck import Recheck
from convoy.host.models.schedule import Schedule
from convoy.host.models.unpacked import Answer, ModelStore, Order, Prepared
from convoy.host.models.vault_sync import Build, VaultSync
from convoy.host.models.version import Stamp, Version
from convoy.host.owner.config import TEXT_BYTES, HostConfig
from convoy.text import printable, suggestion
from convoy.vault.access import in_thread
from convoy.wire.link.background import Background
from convoy.wire.messages.access_policy import Terms
from convoy.wire.messages.unoffered import PREPARING

logger = logging.getLogger(__name__)

HANG_TIMEOUT_S = 60.0
FOLDER = "models/"  # stands for all of them in `problems`
_KEEPS_OLD_BUILD = (
    "So the old build stays on offer. If the new one only needs other parameters, "
    "take its file away until this line has gone, and then put it back"
)
_LONGEST_RETRY_S = 600  # a licence server may have come right
_LONGEST_PASSING_RETRY_S = 10  # after a fault of the disk, or a shortage
_LONGEST_PINNED_RETRY_S = 60
# From a version's withdrawal to its deletion, as a run may have been accepted just then. A count of
# refreshes, unlike a clock, stands still while the host is paused or a broker is silent.
_PARTING_REFRESHES = 300


class Library(OnOffer):
    """Use it on one event loop, and call `refresh` every few seconds."""

    def __init__(self, config: HostConfig, on_change: Callable[[], None]) -> None:
        super().__init__(config)
        # Held while a model is prepared. It allows one instance at a time.
        self.seat: Callable[[str], contextlib.AbstractAsyncContextManager[object]] = contextlib.nullcontext
        self.unready: list[str] = []  # the models in the folder that are not prepared as they are there
        self.unoffered: dict[str, int] = {}  # those of them that it has taken up, with the reason
        self._reasons: dict[str, int] = {}  # of each model's last failure
        self.coming: list[Key] = []  # the builds that it has yet to prepare again, or to fetch
        self._on_change = on_change
        self._store = ModelStore(config.data.absolute() / "models", platform_id(), config.wine)
        self._index = self._store.folder / "index"
        self.pinned = Pinned()
        self.policy_is_unread = False  # the host's file has an error, so it may hide more than is in force
        self._compared: set[tuple[str, Stamp]] = set()  # labels, with changed files that were read for them
        self._policy_changes = self._looked_after = 0  # the second counts those before the last look
        self._last_look: Files = {}
        self.reopened = False  # it took up models that an earlier life had prepared
        self._vault_sync = VaultSync(config, self.pinned, self._adopt)
        self._preparers = PreparerPool()
        self._preparing: dict[tuple[str, Path], tuple[Version, asyncio.Task[None]]] = {}  # by model and file
        self._untidy = False
        self._indexed: list[Version] = []  # as the disk has them
        self._failed: set[Key] = set()  # replaced versions that could not be, through no passing fault
        self._needed_s: dict[Key, float] = {}  # when each was last current, pinned or in use
        self._withdrawn: Counter[Key] = Counter()  # with the refreshes since, that found it unneeded
        self._text_bytes_of: dict[str, int] = {}  # by model: what its current version was prepared with
        self._offers_stale = False
        self._in_use: frozenset[str] = frozenset()
        self._seen: Files | None = None
        self._lock = asyncio.Lock()
        self._tasks = Background()
        self._schedule = Schedule()
        self._recheck = Recheck(self._store, self._prepared)

    def hang_timeout_s(self, name: str) -> float:
        return self._config.policy_of(name).hang_timeout_s or HANG_TIMEOUT_S

    def builds(self) -> tuple[set[str], dict[str, Terms]]:
        """The labels of the owner's files, and of the builds that were, with this host's terms then."""
        versions = self._versions.values()
        files = {each.label for each in versions if is_in(self._last_look, each)}
        own = {each.label: each.terms[0] for each in versions if each.terms and not each.is_borrowed}
        return files, {label: terms for label, terms in own.items() if label not in files}

    async def files_now(self, names: Iterable[str]) -> dict[str, str]:
        """By model, the hash of its owner's file, if it is a build that this host has prepared."""
        files, wanted = await in_thread(lambda: scan(self._config.models)), set(names)
        return {v.name: v.sha256 for v in self._versions.values() if v.name in wanted and is_in(files, v)}

    @property
    def has_looked(self) -> bool:
        """Whether it has read the folder since the policy last changed."""
        return self._looked_after == self._policy_changes

    def held(self) -> set[str] | None:
        """The models in the folder or still on offer. None until the folder has been read."""
        return (
            None
            if self._seen is None
            else {*self._seen, *(name for name, _ in self._versions.keys() - self._withdrawn.keys())}
        )

    def apply_policy(self) -> None:
        """After a change of policy. The caller tells the brokers.

        What it closes is closed at once. What it opens waits for a look at the folder, a moment later.
        """
        self._policy_changes += 1
        self._make_offers()
        self._tasks.start(self._look_again())

    async def _look_again(self) -> None:
        with contextlib.suppress(OSError):  # the next refresh reports it
            async with self._lock:
                if self._seen is not None:
                    await self._look()
                    await self._publish()

    def keep(self, sha256s: Iterable[str]) -> None:
        """Says which versions are in use, all of them. They stay on offer."""
        self._in_use = frozenset(sha256s)

    @property
    def is_preparing(self) -> bool:
        return bool(self._preparing)

    def pinned_in_preparation(self) -> set[str]:
        """The models that unfinished runs need, and that it is preparing without having failed to."""
        return {name for name, _ in self._preparing} & {
            name for name, _ in self.pinned.builds
        } - self.problems.keys()

    async def refresh(self, patience_s: float | None = None) -> None:
        """Brings the offers up to date with the folder.

        Work with the vault goes on in the background, and so does preparing what takes over `patience_s`.
        """
        try:
            async with self._lock:
                await self._follow_folder()
        except OSError as error:
            self._report(FOLDER, f"the models cannot be read or kept: {error}")
            return
        self.problems.pop(FOLDER, None)
        if self._preparing:
            await asyncio.wait([task for _, task in self._preparing.values()], timeout=patience_s)
        self._recheck.start_if_due(self._tasks)
        if self._config.models_in_vault:
            self._vault_sync.tend(self._stock(), self._lacking())

    def close(self) -> None:
        for _, task in self._preparing.values():
            task.cancel()
        self._tasks.cancel()
        self._vault_sync.close()
        self._preparers.close()

    async def _look(self) -> Files:
        """Reads the folder. Versions whose files are still there take on the policy from before that.

        So an owner who replaces a file and then opens its model never opens the old build.
        """
        versions = *self._versions.values(), *(version for version, _ in self._preparing.values())
        current = [version for version in versions if version.stamp]
        terms, changes = [self._own_terms(each.name) for each in current], self._policy_changes
        files = await in_thread(lambda: scan(self._config.models))
        await self._follow_copies(files)
        self._last_look, self._looked_after = files, changes
        for version, before in zip(current, terms, strict=True):
            if is_in(files, version) and (version.terms != before or version.is_borrowed):
                version.terms, version.borrowers, self._offers_stale = before, None, True
        return files

    async def _follow_copies(self, files: Files) -> None:
        """A file that was touched, or copied anew with the same bytes, has not been replaced."""
        versions = (each for each in self._versions.values() if each.stamp and each.name in files)
        changed = {(each.label, files[each.name][1]): each for each in versions if not is_in(files, each)}
        for label, stamp in changed.keys() - self._compared:
            if await in_thread(partial(is_copied_anew, files, changed[label, stamp])):
                changed[label, stamp].stamp = stamp
        self._compared = set(changed)

    async def _follow_folder(self) -> None:
        if self._seen is None:
            await self._reopen()
        files = await self._look()
        before = files if self._seen is None else self._seen
        self._seen = files
        await self._withdraw_spoilt()
        # A misspelt policy leaves its model to [defaults].
        missing = self._config.named_models() - files.keys()
        for name in self.problems.keys() - files.keys() - missing - {FOLDER}:
            del self.problems[name]
        for name in missing:
            self._report(
                name, f"the host's file names it, but there is no such FMU{suggestion(name, sorted(files))}"
            )
        for key, version in self._versions.items():
            if version.name not in files or not (key in self._prepared or is_in(files, version)):
                version.stamp = None
        self._take_up([name for name in files if before.get(name) == files[name]], files)
        self._retain()
        await self._publish()

    def _take_up(self, names: list[str], files: Files) -> None:
        """Prepares these files if they are new. Those left out may be on their way in."""
        known = {version.name: key for key, version in self._versions.items() if is_in(files, version)}
        # A replaced version keeps its table from passing for misspelt, though its file may have a new name.
        held = {name for name, _ in self._versions}
        renamed = (
            self._config.misspelt_for(files.keys()) - self._config.misspelt_for(held | files.keys()) - held
        )
        for name in names:
            path, stamp = files[name]
            if name in known and self._is_prepared_as_told(known[name]):
                continue
            if stamp == TWINS:
                self._report(name, "it has two files, such as .fmu and .FMU; remove one")
            elif self.policy_is_unread and name not in known:
                self._report(name, "its file waits until the error in the host's file is mended")
            elif name in renamed:
                self._report(
                    name, "it waits for a [policy] of its own, as one of a like name has lost its file"
                )
            elif self._schedule.is_due((name, stamp, self._access(name))):
                self._prepare(Version(name, "", stamp, self._own_terms(name)), path)

    def _is_prepared_as_told(self, key: Key) -> bool:
        name, prepared = key[0], self._prepared.get(key)
        told = self._text_bytes(name), self._access(name)
        return prepared is not None and (self._text_bytes_of[name], prepared.model.access) == told

    def _is_needed(self, key: Key) -> bool:
        return bool(self._versions[key].stamp) or key in self.pinned.builds or key[1] in self._in_use

    def _retain(self) -> None:
        """Keeps replaced versions ready, until every broker says that no run pins them."""
        now_s = time.monotonic()
        for key, version in list(self._versions.items()):
            if self._is_needed(key) or key not in self._needed_s:
                self._needed_s[key] = now_s
                self._withdrawn.pop(key, None)
            elif self.pinned.is_complete and now_s - self._needed_s[key] > self._config.keep_replaced_s:
                self._withdrawn[key] += 1
            if self._withdrawn[key] > _PARTING_REFRESHES:
                del self._versions[key], self._needed_s[key], self._withdrawn[key]
                self._prepared.pop(key, None)
                self._last_prepared.pop(key, None)
                self._untidy = True
                continue
            is_lacking = not (version.stamp or key in self._prepared or key in self._withdrawn)
            if is_lacking and self._schedule.is_due((key, key in self.pinned.builds)):
                self._prepare(version, self._store.fmu(version.sha256))

    async def _withdraw_spoilt(self) -> None:
        """Such a version is prepared again: from the owner's file, the store's or the vault's."""
        for (name, sha256), flaw in (await self._recheck.flaws()).items():
            logger.error("%s: %s, so it is prepared again", printable(name), flaw)
            self._last_prepared[name, sha256] = self._prepared.pop((name, sha256))
            self._offers.pop((name, sha256), None)
            self._wanted.pop((name, sha256), None)
            self._offers_stale = True

    async def _reopen(self) -> None:
        """Takes up what an earlier life of this host left in the store. A read error is no empty index."""
        self._store.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        for version in checked_file.read_surely(self._index, list[Version]) or []:
            key, text_bytes = (version.name, version.sha256), self._text_bytes(version.name)
            if version.terms is None:  # before 0.5.0. The present ones may be meant for a successor only
                version.borrowers = ()
            self._versions[key] = version
            prepared = self._store.load(version.sha256, text_bytes)
            if prepared and not prepared.problem and await in_thread(partial(self._store.mend, prepared)):
                self._prepared[key], self._text_bytes_of[version.name] = prepared, text_bytes
                self.reopened = True
            else:
                self._store.record(version.sha256, text_bytes).unlink(missing_ok=True)  # probe it again

    def _prepare(self, version: Version, fmu: Path) -> None:
        """Call it with the lock held. The version is offered once it is ready, and holds up no other."""
        if not (version.name + fmu.name).isprintable():
            self._report(version.name, "its name is not printable UTF-8 text; rename the file")
        elif (version.name, fmu) not in self._preparing:
            self._preparing[version.name, fmu] = version, asyncio.create_task(self._take_in(version, fmu))

    async def _take_in(self, version: Version, fmu: Path) -> None:
        name, text_bytes, where = version.name, self._text_bytes(version.name), self._store
        rules = self._config.rules_of(name)
        bounds = self.hang_timeout_s(name), 1 if rules.seats or rules.host_seats else None  # see `seat`
        order = Order(str(fmu), text_bytes, str(where.folder), where.installed_ns, *bounds, version.sha256)
        order.access, order.setting = self._access(name), where.setting
        order.stamp, order.wine = version.stamp, where.wine
        try:
            async with self.seat(name):
                answer = await self._preparers.prepare(order)
            load = partial(where.load, answer.sha256, text_bytes)
            prepared = None if answer.problem else await in_thread(load)
            async with self._lock:
                if version.stamp and answer.stamp:
                    version.stamp = answer.stamp
                file = (await self._look()).get(name) if version.stamp else None
                if version.stamp and not (file and is_alike(file[1], version.stamp)):
                    self._untidy = True  # its owner has taken it back
                    return
                if prepared and version.stamp and self._would_spoil(name, prepared):
                    where.record(answer.sha256, text_bytes).unlink(missing_ok=True)  # to be probed again
                    problem = f"it completes no step, as {prepared.problem}. {_KEEPS_OLD_BUILD}"
                    self._note_failure(version, order.access, Answer(problem=problem))
                elif prepared:
                    self._add(structs.replace(version, sha256=answer.sha256), prepared, text_bytes)
                else:
                    self._note_failure(version, order.access, answer)
                await self._publish(finished=version)
        except OSError as error:  # the next refresh tries again
            self._report(name, f"it cannot be prepared just now: {error}")
        finally:
            del self._preparing[name, fmu]

    def _would_spoil(self, name: str, new: Prepared) -> bool:
        """Whether a build that is new to this host cannot step, where the model's current one can."""
        if not new.fails_at_once or any(sha256 == new.model.sha256 for _, sha256 in self._versions):
            return False
        current = (key for key, each in self._versions.items() if each.name == name and each.stamp)
        return any(key in self._prepared and not self._prepared[key].fails_at_once for key in current)

    def _note_failure(self, version: Version, access: Access, answer: Answer) -> None:
        """No failure is final: a helper may have been killed, or a licence refused."""
        name, key = version.name, (version.name, version.sha256)
        problem = answer.problem or "its record cannot be read, or is for another platform"
        longest_s = _LONGEST_PASSING_RETRY_S if answer.is_passing or not answer.problem else _LONGEST_RETRY_S
        if version.stamp:
            self._schedule.failed((name, version.stamp, access), longest_s)
            self._report(name, problem)
            self._reasons[name] = answer.reason
        else:
            pinned = key in self.pinned.builds
            self._failed |= set() if answer.is_passing else {key}
            self._schedule.failed(
                (key, pinned), min(longest_s, _LONGEST_PINNED_RETRY_S) if pinned else longest_s
            )
            logger.warning("%s: the replaced version %s: %s", printable(name), version.sha256[:12], problem)

    def _add(self, version: Version, prepared: Prepared, text_bytes: int) -> None:
        key = version.name, version.sha256
        if not version.stamp:
            self._versions.setdefault(key, version)
            self._prepared.setdefault(key, prepared)
            self._text_bytes_of.setdefault(version.name, text_bytes)
            return
        self.problems.pop(version.name, None)
        self._text_bytes_of[version.name] = text_bytes
        self._offers_stale = True
        for other in self._versions.values():
            if other.name == version.name:
                other.stamp = None
        self._versions[key], self._prepared[key] = version, prepared
        self._withdrawn.pop(key, None)
        self._tasks.start(self._look_again())  # the policy may have opened it while it was being prepared

    def _text_bytes(self, name: str) -> int:
        return self._config.policy_of(name).text_bytes or TEXT_BYTES

    async def _publish(self, finished: Version | None = None) -> None:
        """Call it with the lock held. `finished` is no longer being prepared."""
        wanted = {
            key: bool(self._versions[key].stamp) for key in self._prepared if key not in self._withdrawn
        }
        files = self._seen or {}
        ready = {name for name, sha256 in wanted if is_in(files, self._versions[name, sha256])}
        fetched = self._missing() if self._config.models_in_vault else set()
        before = self.unready, self.coming, self.unoffered
        self.unready = sorted(files.keys() - ready)
        self._reasons = {name: self._reasons[name] for name in self.unready if name in self._reasons}
        begun = {name for name, _ in self._preparing}.intersection(self.unready)
        self.unoffered = dict.fromkeys(begun, PREPARING) | self._reasons
        unprepared = self._versions.keys() - self._prepared.keys() - self._withdrawn.keys()
        self._failed &= unprepared
        self.coming = sorted(fetched | (unprepared - (self._failed - self.pinned.builds)))
        if (
            self._offers_stale
            or wanted != self._wanted
            or before != (self.unready, self.coming, self.unoffered)
        ):
            self._offers_stale, self._untidy, self._wanted = False, True, wanted
            self._make_offers()
            self._on_change()
        known = [structs.replace(version) for version in self._versions.values()]
        if known != self._indexed:
            await in_thread(partial(checked_file.write, self._index, known))
            self._indexed = known
        if self._untidy and all(version is finished for version, _ in self._preparing.values()):
            kept = {sha256 for _, sha256 in (*self._versions, *self.pinned.builds)}
            self._untidy = not await in_thread(partial(self._store.tidy, kept, self.pinned.is_complete))

    def _stock(self) -> list[Build]:
        return [
            Build(
                key,
                self._store.fmu(key[1]),
                self._versions[key].terms,
                offer.current,
                offer.interface.customers != (),
            )
            for key, offer in self._offers.items()
            if self._is_needed(key) and not self._is_withheld(key)
        ]

    def _missing(self) -> set[Key]:
        """The pinned builds, of models in its own folder, that it does not have ready."""
        keys = self.pinned.builds - self._prepared.keys()
        return {(name, sha256) for name, sha256 in keys if name in (self._seen or {}) and name.isprintable()}

    def _lacking(self) -> dict[Key, Path]:
        """Those of them that it is not preparing, each with its model's file."""
        begun, files = {(each.name, each.sha256) for each, _ in self._preparing.values()}, self._seen or {}
        return {key: files[key[0]][0] for key in self._missing() - begun}

    async def _adopt(self, key: Key, terms: tuple[Terms, ...] | None, fmu: Path) -> bool:
        version = Version(*key, None, terms, borrowers=())  # a signature does not show terms to be the last
        async with self._lock:
            self._prepare(version, fmu)
            _, task = self._preparing[version.name, fmu]
        await task
        return key in self._prepared
