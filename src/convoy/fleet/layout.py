"""What a fleet consists of, and where each part lies in its folder."""

import hashlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from convoy.errors import Refused
from convoy.file_io import write_whole

LAYOUT_FILE = "fleet.json"
PROFILE = "profile.toml"
OPERATOR_PROFILE = "operator.toml"
RELAY_FOLDER = "relay"
AUTHORITY_FOLDER = "authority"
CONTROLS_FILE = "switchboard"
MAX_ROUND_TRIP_MS = 1000
CLIENT = "client"  # the relay's name for customers and operators; no node can have it
CLIENT_SLOT = 0  # never cut, so it also stands for a vault


class Line(Struct, frozen=True):
    """A supplier's way to the brokers."""

    round_trip_ms: float = 0.0
    link_mbit_s: float | None = None
    vault_address: str | None = None  # an S3 server that its hosts reach over this line
    site: str | None = None  # the one that it leads to, if the others lie behind that


class Node(Struct, frozen=True):
    """One broker or host of a fleet."""

    name: str
    role: Literal["broker", "host"]
    company: str
    address: str | None = None  # a broker's
    site: str | None = None  # likewise


class Layout(Struct):
    """A fleet's nodes and lines, as stored in its folder."""

    relay: str  # its address
    founders: int  # the first so many brokers founded the cluster; others were added
    nodes: list[Node]  # only ever appended to while the fleet is up: a node's place is its slot
    lines: dict[str, Line]  # by supplier
    round_trip_ms: float = 0.0  # between sites
    described_sites: int | list[int] = 1  # as in the last fleet.toml
    founding_sites: dict[str, str] = {}  # by founder, for every broker.toml; empty if it began as one site

    @property
    def brokers(self) -> dict[str, str]:
        return {node.name: node.address for node in self.nodes if node.address}

    def sites(self) -> dict[str, list[Node]]:
        sites: dict[str, list[Node]] = {}
        for node in self.nodes:
            if node.site:
                sites.setdefault(node.site, []).append(node)
        return sites

    def slots(self) -> dict[str, int]:
        return {CLIENT: CLIENT_SLOT} | {node.name: slot for slot, node in enumerate(self.nodes, 1)}

    def proxy_for(self, dialler: str) -> str:
        return f"http://{dialler}:fleet@{self.relay}"

    def save(self, folder: Path) -> None:
        write_whole(folder / LAYOUT_FILE, msgspec.json.format(msgspec.json.encode(self)), durable=False)


def read_layout(folder: Path) -> Layout:
    path = folder / LAYOUT_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=Layout)
    except (FileNotFoundError, NotADirectoryError):
        raise Refused(f"{folder} holds no fleet; start one with `convoy fleet up`") from None
    except (OSError, msgspec.MsgspecError) as error:
        raise Refused(f"{path}: cannot read it: {error}") from None


def node_folder(folder: Path, name: str) -> Path:
    return folder / "nodes" / name


def witness_root(folder: Path) -> Path:
    """In memory that outlives the brokers' processes but not the machine."""
    return Path("/dev/shm") / f"convoy-{hashlib.sha256(bytes(folder)).hexdigest()[:16]}"
