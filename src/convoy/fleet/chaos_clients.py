"""Customers who keep a cluster busy through its faults, and write down all that they send and get.

They need only a profile, so the cluster may be a fleet or a real one.
"""

import contextlib
import itertools
import secrets
import shutil
import threading
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import tomli_w
from msgspec.structs import replace

from convoy.checker import lockstep
from convoy.checker.record import ENDED, Call, Cancel, Rows, Run, Setup, Status, Submit, Writer
from convoy.client.api import Client, load_scenarios
from convoy.errors import ConvoyError, Refused
from convoy.wire.status import RunStatus

PATIENCE_S = 120.0  # after the faults, for any run to get any further
_TIMEOUT_S = 2.0
_POLL_S = 0.2
_SUBMITTERS = 2


class Customers:
    """`describe` the cluster, then make the faults inside `with customers.at_work()`."""

    def __init__(
        self, folder: Path, profile: Path, files: Sequence[Path], models: Path, seed: int, open_runs: int
    ) -> None:
        require_empty(folder)
        self._scenarios = {}
        for index, file in enumerate(files):
            self._scenarios[f"{index}-{file.name}"] = load_scenarios(file)[0]
            try:
                needed = {f"{unit['model']}.fmu" for unit in lockstep.read(file)["units"].values()}
            except ValueError as error:
                raise Refused(str(error)) from None
            if missing := sorted(name for name in needed if not (models / name).is_file()):
                raise Refused(f"{file}: the checker needs {models / missing[0]}")
        with Client(profile) as client:
            self._hosts = {host.name: host.supplier for host in client.hosts()}
        self.writer = Writer(folder)
        shutil.copytree(models, folder / "models")
        (folder / "scenarios").mkdir()
        for name, file in zip(self._scenarios, files, strict=True):
            shutil.copy(file, folder / "scenarios" / name)
        self._profiles: dict[str | None, Path] = {None: profile}
        self._profiles.update(_one_for_each_broker(profile, folder).items())
        self._seed, self._open_runs, self._tag = seed, open_runs, f"chaos{secrets.token_hex(3)}"
        self._clients: dict[str | None, Client] = {}
        self._batches: list[str] = []  # that were acknowledged
        self._runs: dict[str, Run] = {}  # the latest news of each
        self._loading, self._watching = threading.Event(), threading.Event()  # set to end them

    def describe(self, replicas: int, all_faults_recorded: bool) -> None:
        brokers = [name for name in self._profiles if name]
        self.writer.add(
            Setup(
                tag=self._tag,
                brokers=brokers,
                hosts=self._hosts,
                replicas=replicas,
                all_faults_recorded=all_faults_recorded,
            )
        )

    def running(self) -> list[Run]:
        return [run for run in list(self._runs.values()) if run.state == "running"]

    @contextlib.contextmanager
    def at_work(self, cancels: bool = True) -> Iterator[None]:
        """Submits and cancels until the block ends. Then it waits for the runs, and reads them all."""
        with contextlib.ExitStack() as stack:
            for broker, profile in self._profiles.items():
                self._clients[broker] = stack.enter_context(Client(profile, _TIMEOUT_S))
            pool = stack.enter_context(ThreadPoolExecutor(len(self._profiles) + _SUBMITTERS + 3))
            stack.callback(self._watching.set)
            stack.callback(self._loading.set)
            loaders = [pool.submit(self._submit_batches, number) for number in range(_SUBMITTERS)]
            loaders += [pool.submit(self._cancel_some)] if cancels else []
            watchers = [pool.submit(self._poll, broker) for broker in self._profiles]
            watchers += [pool.submit(self._fetch_some, number) for number in range(2)]
            yield
            self._loading.set()
            for loader in loaders:
                loader.result()
            self._read_all(stack.enter_context(Client(self._profiles[None], PATIENCE_S)))
            self._watching.set()
            for watcher in watchers:
                watcher.result()

    def _call(self, kind: type[Call], ask: Callable[[], dict[str, Any]], **sent: Any) -> Any:
        asked_s = self.writer.now_s()
        try:
            got = ask()
        except ConvoyError as error:
            got = {"error": str(error), "refused": isinstance(error, Refused)}
        call = kind(asked_s=asked_s, answered_s=self.writer.now_s(), **sent, **got)
        self.writer.add(call)
        for run in got.get("runs", ()):
            if run.id not in self._runs or self._runs[run.id].state not in ENDED:
                self._runs[run.id] = run
        return call

    def _ours(self, runs: list[RunStatus]) -> dict[str, Any]:
        ours = [run for run in runs if run.name.startswith(self._tag)]
        return {"runs": msgspec.convert(msgspec.to_builtins(ours), list[Run])}

    def _status(self, broker: str | None, batches: list[str]) -> None:
        client = self._clients[broker]
        self._call(Status, lambda: self._ours(client.statuses(batches).runs), broker=broker, targets=batches)

    def _submit_batches(self, submitter: int) -> None:
        dice = Random(f"{self._seed} submitter {submitter}")
        for number in itertools.count():
            while sum(run.state not in ENDED for run in list(self._runs.values())) >= self._open_runs:
                if self._loading.wait(_POLL_S):
                    return
            key = f"{self._tag}-{submitter}-{number}"
            files = {f"{key}-{n}": dice.choice(list(self._scenarios)) for n in range(dice.randint(1, 3))}
            self._submit(key, files, Random(dice.random()))
            if self._loading.wait(dice.uniform(0.0, 1.0)):
                return

    def _submit(self, key: str, files: dict[str, str], dice: Random) -> None:
        """Sends the batch to two brokers at once, and then again, gives up, or is content."""
        scenarios = [replace(self._scenarios[file], name=name) for name, file in files.items()]
        valid, scouts = dice.random() > 0.1, dice.random() > 0.15
        if not valid:
            units = {
                name: replace(unit, model="nobody/nothing") for name, unit in scenarios[-1].units.items()
            }
            scenarios[-1] = replace(scenarios[-1], units=units)

        def attempt(broker: str | None) -> bool:
            def ask() -> dict[str, Any]:
                reply = self._clients[broker].submit(scenarios, key=key, scouts=scouts)
                return {"batch": reply.batch, "ids": {run.name: run.id for run in reply.runs}}

            call = self._call(Submit, ask, broker=broker, key=key, scenarios=files, valid=valid)
            if call.batch and call.batch not in self._batches:
                self._batches.append(call.batch)
                self._status(None, [call.batch])
            return bool(call.batch or call.refused)

        while True:
            with ThreadPoolExecutor(2) as pool:
                answered = any(list(pool.map(attempt, dice.sample(list(self._profiles), 2))))
            if self._loading.is_set() or dice.random() < (0.8 if answered else 0.2):
                return

    def _poll(self, broker: str | None) -> None:
        dice = Random(f"{self._seed} poller {broker}")
        while not self._watching.wait(dice.uniform(0.0, 2 * _POLL_S)):
            batches = list(self._batches)
            wanted = {run.batch for run in list(self._runs.values()) if run.state not in ENDED}
            wanted.update(batches[-3:], dice.sample(batches, min(len(batches), 1)))
            self._status(broker, sorted(wanted) if dice.random() > 0.03 else [])

    def _cancel_some(self) -> None:
        dice = Random(f"{self._seed} canceller")
        while not self._loading.wait(dice.uniform(2.0, 10.0)):
            if runs := [run for run in list(self._runs.values()) if run.state not in ENDED]:
                run = dice.choice(runs)
                self._cancel(dice.choice(list(self._profiles)), dice.choice([run.id, run.id, run.batch]))

    def _cancel(self, broker: str | None, target: str) -> None:
        client = self._clients[broker]
        self._call(Cancel, lambda: self._ours(client.cancel(target)), broker=broker, target=target)

    def _fetch_some(self, number: int) -> None:
        dice = Random(f"{self._seed} fetcher {number}")
        while not self._watching.wait(dice.uniform(0.2, 1.5)):
            if runs := dice.choice([self.running(), list(self._runs.values())]):
                broker = dice.choice(list(self._profiles))
                self._fetch(self._clients[broker], dice.choice(runs).id, broker=broker)

    def _fetch(self, client: Client, run: str, **sent: Any) -> None:
        def ask() -> dict[str, Any]:
            table = client.result(run, partial=True).table()
            return {"count": table.num_rows, "pieces": self.writer.keep(table)}

        self._call(Rows, ask, run=run, **sent)

    def _read_all(self, client: Client) -> None:
        """Batches whose submission got no answer are found in the cluster's list."""

        def ask() -> dict[str, Any]:
            batches = [batch.id for batch in client.batches()]
            return self._ours(client.statuses(batches).runs if batches else [])

        best: dict[str, tuple[bool, int]] = {}
        moved_s = time.monotonic()
        while time.monotonic() - moved_s < PATIENCE_S:
            status = self._call(Status, ask, targets=[])
            for run in status.runs:
                reached = run.state in ENDED, -2 if run.saved_step is None else run.saved_step
                if reached > best.get(run.id, (False, -3)):
                    best[run.id], moved_s = reached, time.monotonic()
            if not status.error and all(run.state in ENDED for run in status.runs):
                break
            time.sleep(1.0)
        for run in self._call(Status, ask, targets=[], final=True).runs:
            if run.saved_step is not None:
                self._fetch(client, run.id, final=True)


def require_empty(folder: Path) -> None:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            raise Refused(f"{folder} is not empty; choose another folder")
    except OSError as error:
        raise Refused(f"{folder}: cannot be used as a folder: {error.strerror}") from None


def _one_for_each_broker(profile: Path, folder: Path) -> dict[str, Path]:
    """Profiles that name a single broker, so that the record can say who answered."""
    whole = tomllib.loads(profile.read_text())
    whole |= {
        key: str(profile.resolve().parent / whole[key]) for key in whole.keys() & {"credentials", "ca_file"}
    }
    (folder / "profiles").mkdir(mode=0o700)  # a proxy's password may be in them
    paths = {name: folder / "profiles" / f"{index}.toml" for index, name in enumerate(whole["brokers"], 1)}
    for name, path in paths.items():
        path.write_text(tomli_w.dumps(whole | {"brokers": {name: whole["brokers"][name]}}))
    return paths
