"""Customers who keep a cluster busy through its faults, and write down all that they send and get.

They need only a profile, so the cluster may be a fleet or a real one.
"""

import contextlib
import itertools
import json
import secrets
import shutil
import threading
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, NamedTuple, TypeVar

import msgspec
import tomli_w
from msgspec.structs import replace

from convoy.checker import lockstep, tables
from convoy.checker.events import (
    ENDED,
    Call,
    Cancel,
    Delete,
    Hosts,
    Late,
    Manifest,
    Rows,
    Run,
    Setup,
    Status,
    Submit,
)
from convoy.checker.record import Writer, given_path
from convoy.client.api import Client, load_scenarios
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError, Refused
from convoy.reference.results import reference_results
from convoy.scenario.model.definition import Scenario
from convoy.wire.messages import requests
from convoy.wire.messages.status import RunStatus

PATIENCE_S = 120.0  # after the faults, for any run to get any further
_AFTERMATH_S = 30.0  # after the last run, for brokers to catch up and hosts to let go
_TIMEOUT_S = 2.0
_POLL_S = 0.2
_SUBMITTERS = 2

C = TypeVar("C", bound=Call)


class Workload(NamedTuple):
    """How much the customers submit, and of what kind."""

    seed: int
    open_runs: int  # customers submit while fewer are under way
    scoutless: float  # the share of batches that have no scouts


class Customers:
    """`describe` the cluster, then make the faults inside `with customers.at_work()`."""

    def __init__(
        self, folder: Path, profile: Path, files: Sequence[Path], models: Path, workload: Workload
    ) -> None:
        require_empty(folder)
        self._scenarios = {}
        for index, file in enumerate(files):
            self._scenarios[f"{index}-{file.name}"] = load_scenarios(file)[0]
            try:
                tables.columns(scenario := lockstep.read(file), file.parent)
            except ValueError as error:
                raise Refused(str(error)) from None
            needed = {f"{unit['model']}.fmu" for unit in scenario["units"].values()}
            if missing := sorted(name for name in needed if not (models / name).is_file()):
                raise Refused(f"{file}: the checker needs {models / missing[0]}")
        with Client(profile) as client:
            self._hosts = [host for host in client.hosts() if host.connected]
        self.writer = Writer(folder)
        shutil.copytree(models, folder / "models")
        (folder / "scenarios").mkdir()
        for name, file in zip(self._scenarios, files, strict=True):
            _copy_with_tables(file, copy := folder / "scenarios" / name)
            if (coupled := self._scenarios[name]).within:
                with reference_results([coupled], models, Selection(inputs=True)) as (undisturbed,):
                    undisturbed.write(given_path(copy))
        self._with_inputs: set[str] = set()  # the names of coupled runs
        self._profiles: dict[str | None, Path] = {None: profile}
        self._profiles.update(_one_for_each_broker(profile, folder).items())
        self._workload, self._seed, self._tag = workload, workload.seed, f"chaos{secrets.token_hex(3)}"
        self._clients: dict[str | None, Client] = {}
        self._batches: list[str] = []  # that were acknowledged
        self._runs: dict[str, Run] = {}  # the latest news of each
        self._deletable: list[str] = []  # batches that nobody will submit again
        self._doomed: set[str] = set()  # batches that may have been deleted
        self._held_back: list[requests.Delete] = []  # copies of refused deletions
        self.leavers: set[str] = set()  # brokers that need not be waited for in the end
        self._loading, self._watching = threading.Event(), threading.Event()  # set to end them

    def describe(
        self,
        replicas: int,
        all_faults_recorded: bool,
        seats: int | None,
        start_s: dict[str, float],
        all_pure: bool = False,
    ) -> None:
        brokers = [name for name in self._profiles if name]
        with Client(self._profiles[None]) as client:
            listed = client.session.ask(requests.GetBrokers(survival=True), requests.BrokerList)
        self.writer.add(
            Setup(
                tag=self._tag,
                brokers=brokers,
                hosts={host.name: host.supplier for host in self._hosts},
                replicas=replicas,
                sites={each.name: each.site for each in listed.brokers if each.site},
                logs_follow_sites=bool(listed.survives and not listed.survives.logs_to_move),
                all_faults_recorded=all_faults_recorded,
                marks_its_end=True,
                notes_priorities=True,
                seats=seats,
                all_pure=all_pure,
                start_s=start_s,
                began_empty=not any(host.units for host in self._hosts),
            )
        )

    def running(self) -> list[Run]:
        return [run for run in self._known() if run.state == "running"]

    def _known(self) -> list[Run]:
        return [run for run in list(self._runs.values()) if run.batch not in self._doomed]

    def _open(self) -> list[Run]:
        return [run for run in self._known() if run.state not in ENDED]

    @contextlib.contextmanager
    def at_work(self, cancels: bool = True) -> Iterator[None]:
        """Submits, cancels and deletes until the block ends. Then it waits for the runs, and reads them."""
        with contextlib.ExitStack() as stack:
            for broker, profile in self._profiles.items():
                self._clients[broker] = stack.enter_context(Client(profile, _TIMEOUT_S))
            pool = stack.enter_context(ThreadPoolExecutor(len(self._profiles) + _SUBMITTERS + 4))
            stack.callback(self._watching.set)
            stack.callback(self._loading.set)
            loaders = [pool.submit(self._submit_batches, number) for number in range(_SUBMITTERS)]
            loaders += [pool.submit(self._cancel_some), pool.submit(self._delete_some)] if cancels else []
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
            self._look_around()

    def _call(self, kind: type[C], ask: Callable[[], dict[str, Any]], **sent: Any) -> C:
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
            while len(self._open()) >= self._workload.open_runs:
                if self._loading.wait(_POLL_S):
                    return
            key = f"{self._tag}-{submitter}-{number}"
            size = dice.randint(1, max(3, self._workload.open_runs // 30))  # or a large load is never reached
            files = {f"{key}-{n}": dice.choice(list(self._scenarios)) for n in range(size)}
            self._submit(key, files, Random(dice.random()))
            if self._loading.wait(dice.uniform(0.0, 1.0)):
                return

    def _submit(self, key: str, files: dict[str, str], dice: Random, valid: bool = False) -> None:
        """Sends the batch to two brokers at once, and then again, gives up, or is content.

        Now and then it is spoilt first, unless it must be `valid`.
        """
        scenarios = [replace(self._scenarios[file], name=name) for name, file in files.items()]
        valid, scouts = dice.random() > 0.1 or valid, dice.random() > self._workload.scoutless
        self._with_inputs.update(coupled := [each.name for each in scenarios if each.within])
        scouts |= bool(coupled)
        priority = dice.choice([0, 0, 0, 0, 1, -1])
        if not valid:
            units = {
                name: replace(unit, model="nobody/nothing") for name, unit in scenarios[-1].units.items()
            }
            scenarios[-1] = replace(scenarios[-1], units=units)

        def attempt(broker: str | None, scenarios: list[Scenario] = scenarios, valid: bool = valid) -> Submit:
            def ask() -> dict[str, Any]:
                reply = self._clients[broker].submit(scenarios, key=key, scouts=scouts, priority=priority)
                return {"batch": reply.batch, "ids": {run.name: run.id for run in reply.runs}}

            named = {scenario.name: file for scenario, file in zip(scenarios, files.values(), strict=True)}
            options = {"key": key, "valid": valid, "scouts": scouts, "priority": priority}
            call = self._call(Submit, ask, broker=broker, scenarios=named, **options)
            if call.batch and call.batch not in self._batches:
                self._batches.append(call.batch)
                self._status(None, [call.batch])
            return call

        calls: list[Submit] = []
        while True:
            with ThreadPoolExecutor(2) as pool:
                calls += pool.map(attempt, dice.sample(list(self._profiles), 2))
            answered = any(call.batch or call.refused for call in calls[-2:])
            if self._loading.is_set() or dice.random() < (0.8 if answered else 0.2):
                break
        batch = next((call.batch for call in calls if call.batch), None)
        if batch and dice.random() < 0.1:  # the key is taken, so other scenarios must be refused
            others = [replace(scenario, name=f"{scenario.name}-other") for scenario in scenarios]
            calls.append(attempt(dice.choice(list(self._profiles)), others, valid=False))
        if batch and all(call.batch or call.refused for call in calls):
            self._deletable.append(batch)

    def _poll(self, broker: str | None) -> None:
        dice = Random(f"{self._seed} poller {broker}")
        while not self._watching.wait(dice.uniform(0.0, 2 * _POLL_S)):
            batches = [batch for batch in list(self._batches) if batch not in self._doomed]
            wanted = {run.batch for run in self._open()}
            wanted.update(batches[-3:], dice.sample(batches, min(len(batches), 1)))
            self._status(broker, sorted(wanted) if dice.random() > 0.03 else [])

    def _cancel_some(self) -> None:
        dice = Random(f"{self._seed} canceller")
        while not self._loading.wait(dice.uniform(2.0, 10.0)):
            if runs := self._open():
                run = dice.choice(runs)
                self._cancel(dice.choice(list(self._profiles)), dice.choice([run.id, run.id, run.batch]))

    def _cancel(self, broker: str | None, target: str) -> None:
        client = self._clients[broker]
        self._call(Cancel, lambda: self._ours(client.cancel(target)), broker=broker, target=target)

    def _delete_some(self) -> None:
        """Now and then a batch that is still under way, which must be refused."""
        dice = Random(f"{self._seed} deleter")
        while not self._loading.wait(dice.uniform(4.0, 12.0)):
            self._deliver_late(dice.choice(list(self._profiles)))
            batches = {run.batch for run in self._known()} & set(self._deletable)
            if dice.random() < 0.6:
                batches -= {run.batch for run in self._open()}
            if batches:
                self._delete(dice.choice(list(self._profiles)), dice.choice(sorted(batches)))

    def _delete(self, broker: str | None, batch: str) -> None:
        def ask() -> dict[str, Any]:
            client = self._clients[broker]
            ticket = client.session.ask(requests.GetTicket(), requests.Issued).ticket
            request = requests.Delete(batch, ticket=ticket)
            try:
                return _send_copy(client, request)
            except Refused:
                self._held_back.append(request)
                raise

        for run in self._known():
            if run.batch == batch:
                self._fetch(self._clients[None], run.id)
        if not self._call(Delete, ask, broker=broker, target=batch).refused:
            self._doomed.add(batch)
            self._status(None, [batch])

    def _deliver_late(self, broker: str | None) -> None:
        """Once a batch has ended, as a broker that was paused with a copy in hand would."""
        going = {run.batch for run in self._open()}
        for request in [each for each in self._held_back if each.target not in going]:
            self._held_back.remove(request)
            ask = partial(_send_copy, self._clients[broker], request)
            self._call(Late, ask, broker=broker, target=request.target)

    def _fetch_some(self, number: int) -> None:
        dice = Random(f"{self._seed} fetcher {number}")
        while not self._watching.wait(dice.uniform(0.2, 1.5)):
            if runs := dice.choice([self.running(), self._known()]):
                broker = dice.choice(list(self._profiles))
                self._fetch(self._clients[broker], dice.choice(runs).id, dice.random() < 0.2, broker=broker)

    def _fetch(self, client: Client, run: str, whole: bool = False, **sent: Any) -> None:
        def ask() -> dict[str, Any]:
            inputs = self._runs[run].name in self._with_inputs
            table = client.result(run, partial=not whole, inputs=inputs).table()
            said = json.loads(table.schema.metadata[b"convoy.manifest"])
            builds = {name: unit["sha256"] for name, unit in said["scenario"]["units"].items()}
            manifest = Manifest(said["rows"], said["partial"], said["digest"], builds)
            return {"count": table.num_rows, "pieces": self.writer.keep(table), "manifest": manifest}

        self._call(Rows, ask, run=run, whole=whole, **sent)

    def _everything(self, client: Client) -> dict[str, Any]:
        """Batches whose submission got no answer are found in the cluster's list."""
        batches = [batch.id for batch in client.batches()]
        return self._ours(client.statuses(batches).runs if batches else [])

    def _wait_for_runs(self, client: Client) -> Status:
        ask = partial(self._everything, client)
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
        return status

    def _read_all(self, client: Client) -> None:
        """The checker wants a finished run, but cancels and deletions may have left none."""
        status = self._wait_for_runs(client)
        if not status.error and all(run.state == "cancelled" for run in status.runs):
            key = f"{self._tag}-spare"
            self._submit(key, {key: next(iter(self._scenarios))}, Random(self._seed), valid=True)
            self._wait_for_runs(client)
        self._deliver_late(None)
        for run in self._call(Status, partial(self._everything, client), targets=[], final=True).runs:
            if run.saved_step is not None:
                self._fetch(client, run.id, run.state == "finished", final=True)

    def _look_around(self) -> None:
        """Asks each broker alone for its runs and hosts, once they are as they should be or time is up."""

        def hosts(client: Client) -> dict[str, Any]:
            return {"units": {host.name: host.units for host in client.hosts() if host.connected}}

        def ends(client: Client) -> set[tuple[str, str]]:
            return {(run.id, run.state) for run in self._everything(client)["runs"]}

        alone = {name: client for name, client in self._clients.items() if name and name not in self.leavers}
        empty = {"units": {host.name: 0 for host in self._hosts}}
        deadline_s = time.monotonic() + _AFTERMATH_S
        while time.monotonic() < deadline_s:
            with contextlib.suppress(ConvoyError):
                first, *others = map(ends, alone.values())
                if all(first == each for each in others) and all(hosts(c) == empty for c in alone.values()):
                    break
            time.sleep(_POLL_S)
        for broker, client in alone.items():
            self._call(Status, partial(self._everything, client), broker=broker, targets=[], alone=True)
            self._call(Hosts, partial(hosts, client), broker=broker)


def _copy_with_tables(file: Path, copy: Path) -> None:
    scenario = lockstep.read(file)
    for index, table in enumerate(scenario.get("tables", {}).values()):
        source, table["file"] = file.parent / table["file"], f"{copy.stem}-{index}.csv"
        shutil.copy(source, copy.parent / table["file"])
    copy.write_text(tomli_w.dumps(scenario))


def _send_copy(client: Client, request: requests.Delete) -> dict[str, Any]:
    if isinstance(client.request(request), requests.Void):
        raise Refused("a cancellation overtook it")
    return {}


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
