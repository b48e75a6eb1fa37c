"""The options that say what models may reach, as a host's policy does, for commands that run models here."""

from pathlib import Path
from typing import Annotated

import typer

from convoy.errors import Refused
from convoy.fmi.package.model import Access, Network

SharedPaths = Annotated[
    list[Path] | None,
    typer.Option(
        "--shared-path",
        metavar="DIR",
        exists=True,
        resolve_path=True,
        help="A folder that models may write, and share, as a host's shared_paths. Can be repeated.",
    ),
]
Forward = Annotated[
    list[str] | None,
    typer.Option(
        metavar="HOST:PORT", help="A server that models may call, as for a licence. Can be repeated."
    ),
]
Absent = Annotated[
    list[str] | None,
    typer.Option(
        metavar="SERVER", help="A server that models look for, and can do without. Can be repeated."
    ),
]
WhoseNetwork = Annotated[
    Network | None, typer.Option(help="With `host`, models share this machine's network and its ports.")
]


def from_options(
    shared: list[Path] | None, forward: list[str] | None, absent: list[str] | None, network: Network | None
) -> Access:
    from convoy.fmi.sandbox.network import addresses_of
    from convoy.host.owner.config import Policy

    paths = tuple(map(str, shared or ()))
    try:
        policy = Policy(
            shared_paths=paths, forward=tuple(forward or ()), absent=tuple(absent or ()), network=network
        )
        access = policy.access()
        for host, _ in access.forward:
            addresses_of(host)
    except (ValueError, OSError) as error:
        raise Refused(str(error)) from None
    return access
