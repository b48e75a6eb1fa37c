"""The files by which an archive says which cluster may change it. They are stored: only add to this.

Each is empty, and its name says it all. So a mark needs no room, and no read of it can fail or be stale.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

FOLDER = "owner"
MOST_HOMES = 12  # a file's name has at most 255 bytes

_NAME = re.compile(r"mark-(\d+)-(\d+)-(\d+)-(\w*)-(\w*)-(\w+)-([\w.]+)", re.ASCII)


class Mark(NamedTuple):
    """Of an archive's marks, the greatest counts."""

    term: int  # 1 for the archive's first owner
    epoch: int  # these three name an entry of the owner's directory, which older backups lack
    entry: int
    digest: str
    era: str  # names the owner's last override, if it has had one
    archive_id: str  # random, so that it shows when other storage appears under the same path
    homes: tuple[str, ...]  # each stands for the machine and the data folder of one of the owner's brokers

    @property
    def file(self) -> str:
        return "-".join(map(str, ["mark", *self[:-1], ".".join(self.homes)]))


def among(names: Iterable[str]) -> list[Mark]:
    """In order."""
    found = (match for name in names if (match := _NAME.fullmatch(name)))
    return sorted(Mark(int(m[1]), int(m[2]), int(m[3]), m[4], m[5], m[6], (*m[7].split("."),)) for m in found)


def bid(era: str) -> str:
    """The file by which a cluster says that it is about to take the archive over."""
    return f"bid-{era}"


def refusal(bid: str) -> str:
    """The file by which an owner that is still running answers a bid."""
    return f"refused-{bid}"


def claim(era: str) -> str:
    """The file that says that an operator has called this cluster the real one."""
    return f"claimed-{era}"
