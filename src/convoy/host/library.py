"""The models that a host offers: a folder of FMUs that the owner may change at any time."""

import asyncio
import contextlib
import logging
import os
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct, structs

from convoy.errors import Refused
from convoy.fmi import pristine
from convoy.fmi.model import Model
from convoy.fmi.platform import platform_id
from convoy.host import policy, shelf
from convoy.host.archive import Archive
from convoy.host.config import HostConfig, chosen, least
from convoy.host.shelf import Order, Prepared, Shelf
from convoy.host.workshop import Workshop
from convoy.scenario import limits
from convoy.scenario.fitting import inlets
from convoy.scenario.interface import Interface
from convoy.scenario.plan import GroupSpec
from convoy.scenario.wording import printable, quoted, suggestion
from convoy.vault.access import discard, in_thread, remove
from convoy.vault.store import VaultDown
from convoy.wire.hosting import Offered
from convoy.wire.terms import narrowed

logger = logging.getLogger(__name__)

HANG_TIMEOUT_S = 60.0
TEXT_BYTES = 256
FOLDER = "models/"  # stands for all of them in `problems`
_RETRY_BROKEN_S = 600  # a licence server or a full disk may have come right
_ARCHIVE_EVERY_S = 60
_RETRY_VAULT_S = 10
_SCRUB_EVERY_S = 60
_SCRUB_BYTES_S = 1e6  # on average, so a large shelf is read less often

Stamp = tuple[int, int, int, int]  # a file's size, inode, and times of modification and change


class Version(Struct):
    """One build of a model."""

    name: str
    sha256: str
    stamp: Stamp | None  # of the owner's file; None once that has been replaced or removed
    needed_at: float = 0.0  # the Unix time when it was last current or in use


def scan(folder: Path) -> dict[str, tuple[Path, Stamp]]:
    """The FMUs by model name. Hidden files are those of copying tools."""
    found = {}
    with os.scandir(folder) as files:
        for file in files:
            if file.name.lower().endswith(".fmu") and not file.name.startswith("."):
                with contextlib.suppress(FileNotFoundError):
                    stat = file.stat()
                    stamp = (stat.st_size, stat.st_ino, stat.st_mtime_ns, stat.st_ctime_ns)
                    found[file.name[:-4]] = Path(file.path), stamp
    return found


class Library:
    """Use it on one event loop, and call `refresh` every few seconds."""

    def __init__(self, config: HostConfig, on_change: Callable[[], None]) -> None:
        self.problems: dict[str, str] = {}  # by model: why its file is not on offer
        self._config = config
        self._on_change = on_change
        self._shelf = Shelf(config.data.absolute() / "models", platform_id())
        self._index = self._shelf.folder / "index"
        self._archive = Archive(config)
        self._workshop = Workshop()
        self._preparing: dict[tuple[str, Path], tuple[Version, asyncio.Task[None]]] = {}  # by model and file
        self._untidy = False
        self.reopened = False  # it took up models that an earlier life had prepared
        self._versions: dict[tuple[str, str], Version] = {}
        self._prepared: dict[tuple[str, str], Prepared] = {}
        self._offers: dict[tuple[str, str], Offered] = {}
        self._text_bytes_of: dict[str, int] = {}  # by model: what its current version was prepared with
        self._offers_stale = False
        self._in_use: frozenset[str] = frozenset()
        self._seen: dict[str, tuple[Path, Stamp]] | None = None
        self._broken: dict[str, tuple[Stamp, float]] = {}  # until when that file is left alone
        self._unusable: set[tuple[str, str]] = set()  # in the vault, but not for this host
        self._lock = asyncio.Lock()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._not_before_s: dict[str, float] = {"scrub": time.monotonic() + _SCRUB_EVERY_S}
        self._spoilt: set[tuple[str, str]] = set()  # found by the scrub to be beyond mending

    def offers(self) -> list[Offered]:
        """Current versions first."""
        return sorted(self._offers.values(), key=lambda offer: (not offer.current, offer.interface.name))

    def model(self, name: str, sha256: str) -> Model:
        """For a unit of a spec that `refusal` has just let through."""
        model = self._prepared[name, sha256].model
        rules = self._config.rules_of(name)
        texts = tuple(variable.name for variable in inlets(model) if policy.guarded(variable, rules))
        return structs.replace(model, guarded_text=texts)

    def prepared(self, name: str, sha256: str) -> Prepared:
        return self._prepared[name, sha256]

    def hang_timeout_s(self, name: str) -> float:
        return self._config.policy_of(name).hang_timeout_s or HANG_TIMEOUT_S

    def held(self) -> set[str] | None:
        """The models in the folder or still on offer. None until the folder has been read."""
        return None if self._seen is None else {*self._seen, *(name for name, _ in self._versions)}

    def apply_policy(self) -> None:
        """After a change of policy. The caller tells the brokers."""
        self._offers = {key: self._offer(*key, offer.current) for key, offer in self._offers.items()}

    def keep(self, sha256s: Iterable[str]) -> None:
        """Says which versions are in use, all of them. They stay on offer, and are copied to the vault."""
        self._in_use = frozenset(sha256s)

    def refusal(
        self, customer: str, spec: GroupSpec, running: Counter[str], of_customer: Counter[str] | None = None
    ) -> str | None:
        """Why this host will not run the group, in words that the customer may see.

        The counters hold this host's instances by model: all of them, and this customer's. What is
        refused with an empty counter does not pass by waiting.
        """
        if not 1 <= len(spec.units) <= limits.UNITS:
            return f"a group must have 1 to {limits.UNITS:,} units"
        interfaces = []
        for unit in spec.units:
            offer = self._offers.get((unit.model, unit.sha256))
            allowed = offer.interface.customers if offer else ()
            if offer is None or (allowed is not None and customer not in allowed):
                return (
                    f"this host does not offer you version {quoted(unit.sha256[:12])} of {quoted(unit.model)}"
                )
            if unit.platform != offer.interface.platform:
                return f"this host's platform is {offer.interface.platform}, not {quoted(unit.platform)}"
            interfaces.append(offer.interface)
        policies = {each.name: self._config.rules_of(each.name) for each in interfaces}
        try:
            policy.check(spec, interfaces, policies)
        except Refused as error:
            return str(error)
        return policy.over_quota(spec, policies, running, running if of_customer is None else of_customer)

    @property
    def is_preparing(self) -> bool:
        return bool(self._preparing)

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
        size_bytes = sum(
            file.size_bytes for each in self._prepared.values() for file in each.model.stock.files
        )
        self._in_background("scrub", self._scrub, _SCRUB_EVERY_S + size_bytes / _SCRUB_BYTES_S)
        if self._config.models_in_vault:
            if any(
                sha256 in self._in_use and self._archive.due(name, sha256) for name, sha256 in self._offers
            ):
                self._in_background("deposit", self._deposit, 0)
            self._in_background("adopt", self._adopt, _ARCHIVE_EVERY_S)

    def close(self) -> None:
        for task in *self._tasks.values(), *(task for _, task in self._preparing.values()):
            task.cancel()
        self._workshop.close()

    async def _follow_folder(self) -> None:
        files = await in_thread(lambda: scan(self._config.models))
        before = files if self._seen is None else self._seen
        if self._seen is None:
            await self._reopen(files)
        self._seen = files
        await self._withdraw_spoilt(files)
        current = {version.name: version for version in self._versions.values() if version.stamp}
        # A misspelt policy leaves its model to [defaults].
        missing = self._config.named_models() - files.keys()
        for name in self.problems.keys() - files.keys() - missing - {FOLDER}:
            del self.problems[name]
        for name in missing:
            self._report(
                name, f"the host's file names it, but there is no such FMU{suggestion(name, sorted(files))}"
            )
        for name in current.keys() - files.keys():
            self._retire(current[name])
        for name, (path, stamp) in files.items():
            if (
                before.get(name) == files[name]  # else it may be on its way in
                and not (name in current and current[name].stamp == stamp and self._fits_policy(name))
                and not self._known_broken(name, stamp)
            ):
                self._prepare(Version(name, "", stamp), path)
        for key, version in list(self._versions.items()):
            if version.stamp or version.sha256 in self._in_use:
                version.needed_at = time.time()
            elif time.time() - version.needed_at > self._config.keep_replaced_s:
                del self._versions[key], self._prepared[key]
        await self._publish()

    async def _scrub(self) -> None:
        for key, prepared in list(self._prepared.items()):
            if (
                not await in_thread(partial(self._shelf.mend, prepared))
                and self._prepared.get(key) is prepared
            ):
                self._spoilt.add(key)

    async def _withdraw_spoilt(self, files: dict[str, tuple[Path, Stamp]]) -> None:
        """What cannot be mended is prepared again: from the owner's file, the shelf's or the vault's."""
        models = {key: prepared.model for key, prepared in self._prepared.items()}
        spoilt = await in_thread(lambda: {key for key in models if pristine.is_beyond_mending(models[key])})
        spoilt, self._spoilt = spoilt | (self._spoilt & models.keys()), set()
        for name, sha256 in spoilt:
            logger.error("%s: its files on this host are damaged, so it is prepared again", printable(name))
            version = self._versions.pop((name, sha256))
            del self._prepared[name, sha256]
            self._offers.pop((name, sha256), None)
            if name not in files or version.stamp != files[name][1]:
                self._prepare(Version(name, sha256, None), self._shelf.fmu(sha256))
            self._offers_stale = True

    def _fits_policy(self, name: str) -> bool:
        return self._text_bytes_of[name] == self._text_bytes(name)

    def _known_broken(self, name: str, stamp: Stamp) -> bool:
        broken_stamp, until_s = self._broken.get(name, (None, 0.0))
        return broken_stamp == stamp and time.monotonic() < until_s

    async def _reopen(self, files: dict[str, tuple[Path, Stamp]]) -> None:
        """Takes up what an earlier life of this host left on the shelf."""
        self._shelf.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        for version in shelf.read(self._index, list[Version]) or ():
            version.needed_at = time.time()  # runs may have waited for this host
            text_bytes = self._text_bytes(version.name)
            prepared = self._shelf.load(version.sha256, text_bytes)
            if prepared and not prepared.problem and await in_thread(partial(self._shelf.mend, prepared)):
                self._add(version, prepared, text_bytes)
                self.reopened = True
                continue
            self._shelf.record(version.sha256, text_bytes).unlink(missing_ok=True)  # probe it again
            if version.name not in files or version.stamp != files[version.name][1]:
                self._prepare(Version(version.name, version.sha256, None), self._shelf.fmu(version.sha256))

    def _prepare(self, version: Version, fmu: Path) -> None:
        """Call it with the lock held. The version is offered once it is ready, and holds up no other."""
        if not version.name.isprintable():
            self._report(version.name, "its name is not printable text; rename the file")
        elif (version.name, fmu) not in self._preparing:
            self._preparing[version.name, fmu] = version, asyncio.create_task(self._take_in(version, fmu))

    async def _take_in(self, version: Version, fmu: Path) -> None:
        name, text_bytes, where = version.name, self._text_bytes(version.name), self._shelf
        rules = self._config.rules_of(name)
        bounds = self.hang_timeout_s(name), least(rules.seats, rules.host_seats)
        order = Order(str(fmu), text_bytes, str(where.folder), where.installed_ns, *bounds)
        try:
            answer = await self._workshop.prepare(order)
            load = partial(where.load, answer.sha256, text_bytes)
            prepared = None if answer.problem else await in_thread(load)
            async with self._lock:
                if prepared:
                    self._add(Version(name, answer.sha256, version.stamp, time.time()), prepared, text_bytes)
                elif version.stamp:
                    self._broken[name] = version.stamp, time.monotonic() + _RETRY_BROKEN_S
                    self._report(name, answer.problem or "it was prepared for another platform")
                await self._publish(finished=version)
        except OSError as error:  # the next refresh tries again
            self._report(name, f"it cannot be prepared just now: {error}")
        finally:
            del self._preparing[name, fmu]

    def _add(self, version: Version, prepared: Prepared, text_bytes: int) -> None:
        if not version.stamp and (version.name, version.sha256) in self._versions:
            return
        if version.stamp:
            self.problems.pop(version.name, None)
            self._text_bytes_of[version.name] = text_bytes
            self._offers_stale = True
            for other in self._versions.values():
                if other.name == version.name and other.stamp:
                    self._retire(other)
        self._versions[version.name, version.sha256] = version
        self._prepared[version.name, version.sha256] = prepared

    def _retire(self, version: Version) -> None:
        version.stamp, version.needed_at = None, time.time()

    def _report(self, name: str, problem: str) -> None:
        if self.problems.get(name) != problem:
            logger.error("%s: %s", printable(name), problem)
        self.problems[name] = problem

    def _text_bytes(self, name: str) -> int:
        return self._config.policy_of(name).text_bytes or TEXT_BYTES

    async def _publish(self, finished: Version | None = None) -> None:
        """Call it with the lock held. `finished` is no longer being prepared."""
        coming = [version for version, _ in self._preparing.values() if version is not finished]
        wanted = {key: version.stamp is not None for key, version in self._versions.items()}
        if self._offers_stale or wanted != {key: offer.current for key, offer in self._offers.items()}:
            self._offers_stale, self._untidy = False, True
            self._offers = {key: self._offer(*key, current) for key, current in wanted.items()}
            self._on_change()
            known = [*self._versions.values(), *(version for version in coming if version.sha256)]
            await in_thread(partial(shelf.write, self._index, known))
        if self._untidy and not coming:
            self._untidy = False
            await in_thread(self._tidy)

    def _tidy(self) -> None:
        kept = {sha256 for _, sha256 in self._versions}
        for folder in self._shelf.folder.iterdir():
            if folder.is_dir() and folder.name not in kept:
                remove(folder)

    def _offer(self, name: str, sha256: str, current: bool) -> Offered:
        config, prepared = self._config, self._prepared[name, sha256]
        model, rules = prepared.model, config.rules_of(name)
        interface = Interface(
            supplier=config.supplier,
            name=name,
            sha256=sha256,
            platform=prepared.platform,
            fmi_version=model.fmi_version,
            inputs=tuple(model.inputs),
            outputs=tuple(model.outputs),
            parameters=tuple(model.parameters),
            version=model.version,
            description=model.description,
            timing=model.timing,
            scouts=chosen(config.scouts, name) and not prepared.scouts_problem,
            scouts_problem=prepared.scouts_problem if chosen(config.scouts, name) else None,
            exact_state=chosen(config.exact_state, name) and prepared.restores and prepared.repeatable,
            repeatable=prepared.repeatable,
        )
        interface = narrowed(interface, rules.terms)
        shared_seats = least(rules.seats, rules.instances)
        seats = least(shared_seats, rules.host_seats)
        return Offered(interface, prepared.step_cost_s, prepared.memory_bytes, current, seats, shared_seats)

    def _in_background(
        self, name: str, work: Callable[[], Coroutine[Any, Any, None]], every_s: float
    ) -> None:
        async def attempt() -> None:
            try:
                await work()
                self._not_before_s[name] = time.monotonic() + every_s
            except (VaultDown, OSError) as error:
                logger.debug("work on the models (%s) must wait: %s", name, error)
                self._not_before_s[name] = time.monotonic() + _RETRY_VAULT_S
            finally:
                del self._tasks[name]

        if name not in self._tasks and time.monotonic() >= self._not_before_s.get(name, 0):
            self._tasks[name] = asyncio.create_task(attempt())

    async def _deposit(self) -> None:
        for name, sha256 in list(self._offers):
            if sha256 in self._in_use and self._archive.due(name, sha256):
                await self._archive.keep(name, sha256, self._shelf.fmu(sha256))

    async def _adopt(self) -> None:
        """Fetches the versions that runs use and this host lacks, of the models in its own folder."""
        for name, sha256 in await self._archive.in_use([*filter(str.isprintable, self._seen or ())]):
            if version := self._versions.get((name, sha256)):
                version.needed_at = max(version.needed_at, time.time() - self._config.keep_replaced_s / 2)
                continue
            if (name, sha256) in self._unusable:
                continue
            scratch = await in_thread(partial(tempfile.mkdtemp, prefix="adopted-", dir=self._config.data))
            try:
                fmu = Path(scratch) / "model.fmu"
                if await self._archive.fetch(name, sha256, fmu):
                    async with self._lock:
                        self._prepare(Version(name, sha256, None), fmu)
                        _, task = self._preparing[name, fmu]
                    await task
                    if (name, sha256) not in self._versions:
                        self._unusable.add((name, sha256))
            finally:
                discard(Path(scratch))
