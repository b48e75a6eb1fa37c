"""Starting a fleet's nodes, and telling when they are ready or why they are not."""

import os
import signal
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from convoy.errors import ConvoyError
from convoy.fleet import processes
from convoy.fleet.layout import (
    AUTHORITY_FOLDER,
    OPERATOR_PROFILE,
    RELAY_FOLDER,
    Node,
    node_folder,
    witness_root,
)
from convoy.text import listed

_PROGRESS_LIMIT_S = 300.0  # without one more node getting ready; a host may be compiling its models
_DOUBT_S = 3.0
_POLL_S = 0.05
_REST_S = 1.0  # between looks for hosts that only wait for a slow model
_LOG_TAIL_LINES = 8


def start(folder: Path, node: Node) -> None:
    home = node_folder(folder, node.name)
    (home / "data").mkdir(exist_ok=True)
    if node.role == "host":
        (home / "data" / "ready").unlink(missing_ok=True)
    else:
        witness_root(folder).mkdir(mode=0o700, exist_ok=True)
    processes.start(home, "convoy", node.role, "--config", str(home / f"{node.role}.toml"))


def bring_up(
    folder: Path,
    started: Sequence[Node],
    unstarted: Sequence[Node],
    report_left: Callable[[int], None],
    report_absent: Callable[[list[str]], None] | None = None,
) -> None:
    """Returns once all are ready. It starts the unstarted ones a few at a time, so that none starves.

    A new broker is never healthy while another is absent. With `report_absent`, it need only serve then.
    """
    at_once = max(12, 2 * len(os.sched_getaffinity(0)))
    tls = ssl.create_default_context(cafile=folder / AUTHORITY_FOLDER / "ca.pem")
    unready, waiting = list(started), deque(unstarted)
    needed: list[Node] = []  # brokers that were ready: no host gets ready without them
    resting = was_idle = set[str]()
    progress_s = asked_s = looked_s = time.monotonic()
    while unready or waiting:
        brokers_are_up = not any(node.address for node in unready)  # else every host is idle
        if waiting and brokers_are_up and time.monotonic() > looked_s + _REST_S:
            idle, looked_s = _idle_hosts(folder, unready), time.monotonic()
            resting, was_idle = resting | (idle & was_idle), idle
        for _ in range(min(at_once - sum(node.name not in resting for node in unready), len(waiting))):
            unready.append(waiting.popleft())
            start(folder, unready[-1])
        time.sleep(_POLL_S)
        for home in folder / RELAY_FOLDER, *(node_folder(folder, n.name) for n in unready + needed):
            if not processes.is_running(home):
                raise ConvoyError(f"{home.name} has ended. {_log_tail(home)}")
        before, ready = len(unready), [node for node in unready if _is_ready(folder, node, tls)]
        needed += [node for node in ready if node.address]
        unready = [node for node in unready if node not in ready]
        if all(node.address for node in unready) and time.monotonic() > max(progress_s, asked_s) + _DOUBT_S:
            states, asked_s = _broker_states(folder), time.monotonic()
            unready = _stop_removed(folder, unready, states)
            absent = [name for name, state in states.items() if state in ("down", "disk failed")]
            if report_absent and absent and all(states.get(node.name) == "starting" for node in unready):
                report_absent(absent)
                return
        if len(unready) < before:
            progress_s = time.monotonic()
            report_left(len(unready) + len(waiting))
        elif time.monotonic() > progress_s + _PROGRESS_LIMIT_S:
            names, tail = listed(n.name for n in unready), _log_tail(node_folder(folder, unready[0].name))
            raise ConvoyError(f"not ready after {_PROGRESS_LIMIT_S:g} s: {names}. {tail}")


def _idle_hosts(folder: Path, nodes: list[Node]) -> set[str]:
    """Those of which no process runs, or waits for a core or a disk."""
    names = [node.name for node in nodes if node.role == "host"]
    found = processes.find([node_folder(folder, name) for name in names])
    return {name for name, own in zip(names, found, strict=True) if all(each.state == "S" for each in own)}


def _is_ready(folder: Path, node: Node, tls: ssl.SSLContext) -> bool:
    if node.address is None:
        return (node_folder(folder, node.name) / "data" / "ready").exists()
    connection = HTTPSConnection(node.address, timeout=2.0, context=tls)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().read() in (b"up\n", b"in doubt\n")  # only hosts can end that
    except (OSError, HTTPException):
        return False
    finally:
        connection.close()


def _broker_states(folder: Path) -> dict[str, str]:
    """Empty if no broker answers."""
    from convoy.client.api import Client
    from convoy.wire.messages.requests import BrokerList, GetBrokers

    try:
        with Client(folder / OPERATOR_PROFILE, _DOUBT_S) as operator:
            return {each.name: each.state for each in operator.session.ask(GetBrokers(), BrokerList).brokers}
    except ConvoyError:
        return {}


def _stop_removed(folder: Path, brokers: list[Node], members: dict[str, str]) -> list[Node]:
    """A broker that an operator has removed from the cluster will never be healthy. Returns the rest."""
    if set(members.values()) != {"up"}:
        return brokers  # the list may be out of date
    processes.send([node_folder(folder, n.name) for n in brokers if n.name not in members], signal.SIGKILL)
    return [node for node in brokers if node.name in members]


def _log_tail(home: Path) -> str:
    path = home / processes.LOG_FILE
    lines = path.read_bytes()[-8192:].decode(errors="replace").splitlines()[-_LOG_TAIL_LINES:]
    return "\n  ".join([f"The end of {path}:", *lines])
