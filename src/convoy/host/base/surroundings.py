"""Tells masters which hosts one fault could hit together, as they share a machine or a scratch disk."""

import hashlib
import os
from pathlib import Path

from convoy.fmi.sandbox import mounts

NETWORK_DISK = "network"
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")  # random, and the same in all of a machine's containers
_LOCAL_KINDS = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "overlay"}


def of(supplier: str, scratch: Path) -> tuple[str, ...]:
    """For `Offer.surroundings`. Raises OSError.

    A machine's id is a digest of a random number, and differs between suppliers, so it tells nothing else.
    A file server's name could be guessed from its digest. So all disks that are not local count as one.
    """
    machine = hashlib.sha256(_BOOT_ID.read_bytes() + supplier.encode()).hexdigest()[:16]
    mount = mounts.holding(os.path.realpath(scratch))
    return (machine,) if mount and mount.kind in _LOCAL_KINDS else (machine, NETWORK_DISK)
