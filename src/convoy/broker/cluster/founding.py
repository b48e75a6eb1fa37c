"""What follows from the founders in broker.toml, on which all brokers must agree for ever."""

import zlib
from collections.abc import Mapping, Sequence

from convoy.broker.directory.entries import Location, topology_of
from convoy.errors import Refused


def first_members(founders: Mapping[str, Location], replicas: int, stored: Sequence[str]) -> list[str]:
    """Of the directory. If sites changed them, brokers with empty disks could found a second one."""
    topology = topology_of(founders, replicas)
    members = topology.fill([], sorted(founders))
    if stored and list(stored) != members:
        raise Refused(
            f"this broker's data is of a cluster founded by {', '.join(stored)}, and its broker.toml makes "
            f"that {', '.join(members)}. Put `replicas` and [brokers] back as they were; a cluster that "
            "exists gains or changes sites by `convoy broker sites`"
        )
    return members


def summary(founders: Mapping[str, Location], replicas: int, members: Sequence[str]) -> str:
    """Short enough for every heartbeat."""
    text = f"replicas = {replicas}, founded by {', '.join(members)}"
    if sites := sorted((name, each.site) for name, each in founders.items() if each.site):
        text += f", with sites of the checksum {zlib.crc32(repr(sites).encode()):08x}"
    return text
