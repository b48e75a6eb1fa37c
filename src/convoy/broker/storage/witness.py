"""Proof that a disk is current, kept in memory that outlives the process but not the machine."""

import os
from pathlib import Path

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class Witness:
    """Holds the stamp of the store's last commit. It must be written before that commit is acknowledged.

    The machine's boot id goes with it, so a witness that did outlive its machine proves nothing.
    """

    def __init__(self, folder: Path, broker: str) -> None:
        self._boot_id = BOOT_ID.read_bytes()
        self._path = folder / f"{broker}.witness"
        self._make_folder()

    def _make_folder(self) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)

    def stamp(self) -> bytes | None:
        """The last that was written since the machine started."""
        try:
            data = self._path.read_bytes()
        except FileNotFoundError:
            return None
        return data.removeprefix(self._boot_id) if data.startswith(self._boot_id) else None

    def write(self, stamp: bytes) -> None:
        try:
            self._write(stamp)
        except FileNotFoundError:  # its folder was cleaned away
            try:
                self._make_folder()
            except PermissionError:  # as in /run. No witness is left that could prove an old stamp
                return
            self._write(stamp)

    def _write(self, stamp: bytes) -> None:
        # By name each time, so that a file which was removed or replaced cannot go on proving an old stamp.
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb") as file:
            file.write(self._boot_id + stamp)
