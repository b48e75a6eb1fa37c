"""Keeps an instance from reaching any other, by files, IPC or the network. See journal/own-namespaces.md."""

import json
import os
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

import convoy
from convoy.errors import Refused
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox import landlock, namespaces, trouble
from convoy.fmi.sandbox.isolate import HOME_TEMPLATE
from convoy.fmi.sandbox.network import OwnNetwork, watch

UNCONFINED = "CONVOY_UNCONFINED"  # 1 says `unconfined = true` of every model

_COVERED = (*namespaces.OWN_FOLDERS, namespaces.MEMORY_FOLDER)
_SEARCH_PATHS = ("PATH", "LD_LIBRARY_PATH", "LD_PRELOAD", HOME_TEMPLATE)
_NAME_SERVERS = "/etc/resolv.conf"  # often a link into /run


def confine(
    folder: Path,
    model: Model,
    also_writable: Iterable[Path] = (),
    is_probe: bool = False,
    must_watch: bool = False,
) -> Path:
    """From now on, this process and its children reach only `folder` and what the model's owner allows.

    Gives the folder in which to make its units. Every process that runs models calls this once, before it
    loads one or has a second thread. Models that may share a process need nothing. Raises OSError.
    With `must_watch`, its programs' calls of servers are watched whatever `watches_programs` says.
    """
    if not is_confined(model):
        return folder
    access = model.access
    # A damaged original is mended in its folder. No model is told of that, and every copy is verified.
    writable = _spellings([folder, *also_writable, *access.shared_paths, model.folder])
    readable, landlock_version = _left_in_sight(model), landlock.version()
    sockets = _hosts_socket_files(writable) if landlock_version < landlock.KNOWS_SOCKETS else ()
    network = OwnNetwork(access.forward, access.absent) if access.network != "host" else None
    (root := folder / "root").mkdir()
    with namespaces.entering(
        own_ipc=os.path.realpath(namespaces.MEMORY_FOLDER) not in writable,
        own_network=network is not None,
        sees_later_mounts=landlock_version >= landlock.USABLE,  # they come as the host made them
    ):
        namespaces.change_root(str(root.absolute()), writable, readable)
        for path in sockets:
            with suppress(PermissionError, FileNotFoundError):  # then the model cannot reach it either
                if Path(path).is_socket():
                    namespaces.cover(path, os.devnull)
        if network:
            network.set_up()
    if landlock_version >= landlock.USABLE:
        landlock.restrict({*writable, *_spellings(_COVERED)})
    try:
        watch(
            access, network, _spellings(access.shared_paths), is_probe, must_watch or watches_programs(model)
        )
    except OSError as error:
        if not access.network:  # else its owner's word must do
            advice = missed_server_advice(model.name, f"its sockets cannot be watched here ({error})")
            raise OSError(error.errno, advice) from None
    return Path(namespaces.UNITS_FOLDER)


def is_confined(model: Model) -> bool:
    """Whether it runs only in namespaces. One that imports nothing by which to reach another needs none."""
    may_do_without = model.access.unconfined or os.environ.get(UNCONFINED) == "1"
    return bool(model.own_process) and not (may_do_without and namespaces.refusal())


def watches_programs(model: Model) -> bool:
    """Whether a confined model's runs are watched for its programs' calls of servers, as for its own.

    A timer can interrupt such a call. So those of a model that talks only to a server of its own are watched
    in just one life of its probe, whose rows do not count.
    """
    return model.access.network != "own" or bool(model.access.forward)


def require(model: Model) -> None:
    """Raises Refused if this machine cannot watch a model's calls, or confine one that needs it."""
    if obstacle := trouble.obstacle():
        raise Refused(f"{model.name} cannot run, as {obstacle}")
    if is_confined(model) and (refusal := namespaces.refusal()):
        raise Refused(
            f"{model.name} needs namespaces to keep its runs apart, as {model.own_process}, and this machine "
            f"refuses them ({refusal}). Allow user namespaces; see docs/fmus.md. Or, if it uses no fixed "
            f"path, port or key, add `unconfined = true` {in_policy(model.name)}, or set {UNCONFINED}=1"
        )


def missed_server_advice(name: str, doing: str) -> str:
    return (
        f"{doing}. List each server that it needs, as for its licence, {in_policy(name)}: "
        'as `forward = ["HOST:PORT"]`, or a socket file in `shared_paths`. '
        'If it starts a server of its own, add `network = "own"` there. '
        'For this machine\'s network and its cards, add `network = "host"`'
    )


def meeting_advice(name: str, deed: str) -> str:
    return (
        f"its instances on one machine could notice each other, as {deed}. Add `host_seats = 1` "
        f"{in_policy(name)}. If that cannot change its results, any larger number will do"
    )


def in_policy(name: str) -> str:
    return f"under [policy.{json.dumps(name, ensure_ascii=False)}] in host.toml"


def privacy(model: Model) -> Callable[[str], bool]:
    """Tells whether an instance has a file of its own at a real path, whatever the host has there.

    As in `confine`, what stays in its sight is found once. A loader asks of dozens of paths.
    """
    in_sight = cache(lambda: [*_spellings(model.access.shared_paths), *_left_in_sight(model)])

    def is_private(path: str) -> bool:
        if not (namespaces.is_within(path, _COVERED) and is_confined(model)):
            return False
        is_above = any(namespaces.is_within(each, [path]) for each in (*in_sight(), *_COVERED))
        return not (is_above or namespaces.is_within(path, in_sight()))

    return is_private


def _hosts_socket_files(shared: Collection[str]) -> list[str]:
    """Those that are bound just now, and that an instance would see."""
    bound = re.findall(rb"(?m)^(?:\S+ +){7}(/.*)$", Path("/proc/net/unix").read_bytes())
    paths = (os.path.realpath(os.fsdecode(path)) for path in set(bound))
    return [path for path in paths if not namespaces.is_within(path, [*shared, *_COVERED])]


def _left_in_sight(model: Model) -> list[str]:
    """What lies in the covered folders, but must still be read."""
    needed = _spellings([*_installed(), model.stock.archive, _NAME_SERVERS]).difference(_COVERED)
    return [path for path in needed if namespaces.is_within(path, _COVERED)]


def _installed() -> Iterator[str]:
    """Where the code lies that a process may yet load, and what it copies."""
    yield from (sys.prefix, sys.base_prefix, *sys.path, *convoy.__path__)
    for name in _SEARCH_PATHS:
        yield from os.environ.get(name, "").split(":")


def _spellings(paths: Iterable[Path | str]) -> set[str]:
    """Those that exist, with and without their links."""
    present = [path for path in paths if os.path.exists(path)]
    return {*map(os.path.abspath, present), *map(os.path.realpath, present)}
