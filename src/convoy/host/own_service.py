"""The host agent on a customer's machine, for that customer's own FMUs. `client.link.own_host` starts it.

Its argument is a scratch folder. Standard input has a line of JSON with the profile's settings, and then
lists of files to host. Each answer on standard output says what is wrong, if anything. Models' logs go to
standard error. The agent ends with its input, so it never outlives the program that started it.
"""

import asyncio
import copy
import json
import logging
import os
import secrets
import shutil
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import uvloop

from convoy.fmi.sandbox import python_models
from convoy.host.base.io_interface import WorkerEvents
from convoy.host.copy import HostedCopy
from convoy.host.main import set_limits
from convoy.host.own_logs import OwnLogs
from convoy.host.owner.config import HostConfig, Policy
from convoy.host.service import Service
from convoy.host.workers.supervisor import Process
from convoy.wire.trust.identity import Credentials, Denied
from convoy.wire.trust.own_hosts import host_of

_POLL_S = 0.02
_LOG_POLL_S = 0.2
_DIALLING_S = 20.0
_STRAGGLERS_S = 2.0  # for the other brokers, once one has the offer


class _OwnConfig(HostConfig, kw_only=True, dict=True):
    """No file states it. Its `credentials` is a scratch folder, for what a supplier keeps beside its key."""

    person: Credentials

    def __post_init__(self) -> None:
        """Its names are those that no supplier may have, so they would not pass."""

    def load_credentials(self) -> Credentials:
        moved = copy.copy(self.person)
        moved.folder = self.credentials
        return moved


class OwnService(Service):
    """It dials with a customer's credentials, and shows what its models log."""

    def __init__(self, settings: dict[str, Any], folder: Path) -> None:
        person, tag = Credentials.load(settings["credentials"]), secrets.token_hex(4)
        host = host_of(person.identity, tag)
        config = _OwnConfig(
            name=host.name, supplier=host.company, person=person, data=folder / "data",
            credentials=folder / "kept", models=folder / "models", vault=str(folder / "data" / "vault"),
            brokers=settings["brokers"], proxy=settings["proxy"],
            ca_file=settings["ca_file"] and Path(settings["ca_file"]), models_in_vault=False,
            defaults=Policy(customers=(person.identity.company,), parameters=("*",), clock="run"),
        )  # fmt: skip
        for each in config.data, config.credentials, config.models:
            each.mkdir()
        super().__init__(config, credentials=config.load_credentials())
        self._caller, self._own_tag = person, tag
        self._logs = OwnLogs()

    def start_worker(self, events: WorkerEvents) -> Process:
        assert isinstance(events, HostedCopy)
        process = super().start_worker(events)
        self._logs.follow(events.place, process.folder)
        return process

    def record(self, event: str, **fields: object) -> str:
        if event == "failed":
            self._logs.show_failure(str(fields["copy"]), str(fields["detail"]))
        elif event == "ended":
            self._logs.end(str(fields["copy"]))
        return super().record(event, **fields)

    async def show_logs(self) -> None:
        while True:
            await asyncio.sleep(_LOG_POLL_S)
            self._logs.show_new()

    async def offer(self, files: list[Path]) -> dict[str, Any]:
        """Returns once the brokers have these models, or it is clear why they will not."""
        library, names = self._library, [file.stem for file in files]
        for file in files:
            with suppress(FileExistsError):
                (self._config.models / file.name).symlink_to(file)
        while not self._dialers:  # it is still starting
            await asyncio.sleep(_POLL_S)
        for _ in range(2):  # a file is taken up once it is found twice alike
            await library.refresh()
        offered = {each.interface.name: each.interface for each in library.offers()}
        for name in names:
            if not (interface := offered.get(name)):
                return {"model": name, "refused": library.problems.get(name, "it could not be prepared")}
            if not interface.loadable:
                return {"model": name, "refused": library.prepared(name, interface.sha256).problem}
        return await self._await_brokers()

    async def _await_brokers(self) -> dict[str, Any]:
        deadline_s = self.now_s() + _DIALLING_S
        while True:
            heard = {link.peer.name for link, sender in self._offers.items() if sender.is_settled}
            problems = {name: each.problem for name, each in self._dialers.items() if each.problem}
            if heard:
                deadline_s = min(deadline_s, self.now_s() + _STRAGGLERS_S)
                if self._dialers.keys() <= heard | problems.keys() or self.now_s() > deadline_s:
                    return {}
            elif denials := [each for each in problems.values() if isinstance(each, Denied)]:
                return {"refused": str(denials[0])}
            elif self.now_s() > deadline_s:
                return {"unavailable": "; ".join(map(str, problems.values())) or "no broker has answered"}
            await asyncio.sleep(_POLL_S)


async def _serve(folder: Path) -> None:
    loop, orders, wanted = asyncio.get_running_loop(), asyncio.StreamReader(1 << 26), asyncio.Queue[bytes]()
    pipe = os.fdopen(os.dup(0), "rb")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), pipe)
    loop.add_signal_handler(signal.SIGTERM, orders.feed_eof)
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)  # whatever else is printed is no answer
    service = OwnService(json.loads(await orders.readline()), folder)

    async def read() -> None:
        async for line in orders:
            wanted.put_nowait(line)

    async def answer() -> None:
        while True:
            files = list(map(Path, json.loads(await wanted.get())))
            print(json.dumps(await service.offer(files)), file=answers, flush=True)

    tasks = [asyncio.create_task(each) for each in (read(), answer(), service.run(), service.show_logs())]
    done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    done.pop().result()


if __name__ == "__main__":
    logging.basicConfig(level=logging.ERROR, format="%(message)s", stream=sys.stderr)
    logging.getLogger("convoy.host.models").setLevel(logging.CRITICAL)  # the answers have those problems
    os.environ[python_models.LOGGING] = "1"
    os.environ["PYTHONUNBUFFERED"] = "1"  # or a Python model's prints would be lost with its process
    set_limits(core_dumps=False)
    try:
        uvloop.run(_serve(Path(sys.argv[1])))
    finally:
        shutil.rmtree(sys.argv[1], ignore_errors=True)  # its starter may have been killed
