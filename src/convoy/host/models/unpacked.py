"""Where a host keeps the versions of its models.

DATA/models/SHA256/model.fmu       the file as it was when it was hashed
DATA/models/SHA256/unpacked-N/     for texts of N bytes
DATA/models/SHA256/prepared-N      written last, after all else is on the disk
"""

import resource
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct, field

from convoy import fmi
from convoy.file_io import sync_file
from convoy.fmi.package import checksums
from convoy.fmi.package.model import Access, Model
from convoy.fmi.sandbox.host_libraries import HostLibraries, present_setting
from convoy.host.base import checked_file
from convoy.host.models.version import Stamp
from convoy.scenario.model.interface import ProbedStart
from convoy.vault.access import remove
from convoy.wire.messages import unoffered


class Prepared(Struct):
    """A model version, unpacked and probed on one platform."""

    model: Model
    platform: str  # the machine's
    installed_ns: int
    from_host: HostLibraries
    repeatable: bool
    restores: bool
    step_cost_s: float
    memory_bytes: int
    problem: str | None  # why it does not run with its default parameters
    restore_problem: str | None
    scouts_problem: str | None
    start: ProbedStart
    images_problem: str | None = None
    purity_problem: str | None = None
    fmu_checksum: int = 0
    loadable: bool = True
    fails_at_once: bool = False
    differing: tuple[str, ...] = ()  # it is `repeatable` if none of these outputs is published
    address_limit: int = resource.RLIM_INFINITY  # of its probe. No runner starts under `ulimit -v`
    meeting: str | None = None  # how its instances could notice each other
    needs_clock_choice: bool = False
    follows_date: bool = False
    clocked: tuple[str, ...] = ()  # neither of those two matters if none of these outputs is published


class Order(Struct):
    """Asks `convoy.host.models.preparer` to put an FMU in the store."""

    fmu: str
    text_bytes: int
    store: str
    installed_ns: int
    hang_timeout_s: float
    seats: int | None = None
    sha256: str = ""  # if it is known, a file with another is not loaded
    access: Access = field(default_factory=Access)
    setting: str = ""  # the agent's, which its workers inherit
    stamp: Stamp | None = None  # of the file that is meant, as its owner may switch it while the order waits
    wine: bool = False


class Answer(Struct):
    """The hash of a prepared FMU, or what is wrong with it."""

    sha256: str = ""
    problem: str | None = None
    is_passing: bool = False  # the problem is the machine's, and not the file's
    stamp: Stamp | None = None  # of the file as it was copied
    reason: int = unoffered.OTHER  # what customers learn of the problem


class ModelStore:
    """The folder of archives, unpacked models and their records."""

    def __init__(self, folder: Path, platform: str, wine: bool = False) -> None:
        self.wine = wine
        self.folder = folder
        self.platform = platform
        self.setting = present_setting()
        self._address_limit = resource.getrlimit(resource.RLIMIT_AS)[0]
        # Another installation of Convoy may describe or judge a model differently.
        self.installed_ns = max(file.stat().st_mtime_ns for file in Path(fmi.__file__).parent.rglob("*.py"))

    def fmu(self, sha256: str) -> Path:
        return self.folder / sha256 / "model.fmu"

    def unpacked(self, sha256: str, text_bytes: int) -> Path:
        return self.folder / sha256 / f"unpacked-{text_bytes}"

    def record(self, sha256: str, text_bytes: int) -> Path:
        return self.folder / sha256 / f"prepared-{text_bytes}"

    def save(self, text_bytes: int, prepared: Prepared) -> None:
        model, sha256 = prepared.model, prepared.model.sha256
        prepared.fmu_checksum = checksums.checksum(self.fmu(sha256))
        prepared.address_limit = self._address_limit
        for path in (self.fmu(sha256), *(Path(model.folder, file.path) for file in model.stock.files)):
            sync_file(path)
        checked_file.write(self.record(sha256, text_bytes), prepared)

    def load(self, sha256: str, text_bytes: int) -> Prepared | None:
        """None unless the version was prepared in this place, on this platform and by this installation."""
        prepared = checked_file.read(self.record(sha256, text_bytes), Prepared)
        if not prepared or prepared.address_limit != self._address_limit:
            return None
        wanted = str(self.unpacked(sha256, text_bytes)), self.platform, self.installed_ns
        if (prepared.model.folder, prepared.platform, prepared.installed_ns) == wanted:
            return prepared if self.wine or not prepared.model.binary.is_for_windows else None
        return None

    def damage(self) -> Iterator[tuple[str, Path]]:
        """Each damaged file in the store, after its model's name. It changes nothing."""
        for record in sorted(self.folder.glob("*/prepared-*")):
            if prepared := checked_file.read(record, Prepared):
                model = prepared.model
                yield from ((model.name, Path(model.folder, file.path)) for file in checksums.damaged(model))
                if not self._has_fmu(prepared):
                    yield model.name, self.fmu(model.sha256)

    def mend(self, prepared: Prepared) -> bool:
        """Reads all its files, and unpacks damaged ones again. False if it must be prepared anew."""
        if checksums.is_beyond_mending(prepared.model) or not self._has_fmu(prepared):
            return False
        try:
            for file in checksums.damaged(prepared.model):
                checksums.mend(prepared.model, file)
        except checksums.Damaged:
            return False
        return True

    def tidy(self, kept: set[str], all_pins_known: bool) -> bool:
        """False if it had to leave a build that the index may only have lost."""
        others = [each for each in self.folder.iterdir() if each.is_dir() and each.name not in kept]
        spare = [each for each in others if all_pins_known or not self.fmu(each.name).exists()]
        for folder in spare:
            remove(folder)
        return spare == others

    def _has_fmu(self, prepared: Prepared) -> bool:
        try:
            return checksums.checksum(self.fmu(prepared.model.sha256)) == prepared.fmu_checksum
        except FileNotFoundError:
            return False
