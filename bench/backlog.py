"""Submits one very large batch, and times what others feel of it. Then it cancels the batch.

python -m bench backlog                       # 100,000 runs of 2 units and 10 steps
python -m bench backlog --example thermal     # the same with whole vehicles, for the time to accept them

The cases differ in one parameter of each of up to three units. The cost of a run is the CPU time of all the
brokers' main processes over the runs that finished meanwhile. A few results are compared with the reference.
"""

import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import psutil
from msgspec import structs

from bench.support import Fleet, add_program, arguments, first_difference, machine, running
from convoy.client.api import Client
from convoy.client.api.submitting import load_scenarios
from convoy.examples.layout import Example
from convoy.examples.write import make
from convoy.scenario.model.definition import Scenario


def tiny() -> Example:
    example = make("chain", 1, 10)
    (scenario,) = example.scenarios
    units = dict(list(scenario.units.items())[:2])
    example.scenarios = [replace(scenario, units=units, connections=scenario.connections[:1])]
    return example


def cases(first: Scenario, count: int) -> list[Scenario]:
    """Every 600th is the first itself."""
    floats = {
        name: key
        for name, unit in first.units.items()
        for key, v in unit.parameters.items()
        if type(v) is float
    }

    def case(number: int) -> Scenario:
        units = dict(first.units)
        for name, key in list(floats.items())[:3]:
            value = units[name].parameters[key] * (1 + 1e-7 * number)
            units[name] = structs.replace(units[name], parameters=units[name].parameters | {key: value})
        return structs.replace(first, name=f"case-{number}", units=units)

    return [case(number if number % 600 else 0) for number in range(1, count + 1)]


def timed(what: str, action: Callable[[], Any]) -> Any:
    start_s = time.monotonic()
    outcome = action()
    print(f"{what}: {time.monotonic() - start_s:.2f} s")
    return outcome


def colleague(fleet: Fleet) -> Client:

    operator = fleet.directory / "operator.toml"
    invitation = fleet.convoy("invite", "customer", "korvath", "--profile", operator).split()[-1]
    fleet.convoy("join", invitation, "--name", "colleague", "-o", profile := fleet.folder / "colleague.toml")
    return Client(profile)


def lone_run(client: Client, scenario: Scenario, when: str) -> None:
    run = client.wait(client.submit(scenario, scouts=False))[0]
    began_s, ended_s = (at - run.submitted_at for at in (run.started_at, run.ended_at))
    print(f"a colleague's run {when}: started after {began_s:.2f} s, {run.state} after {ended_s:.2f} s")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--example")
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument("--seconds", type=float, default=30, help="for which the runs' cost is measured")
    add_program(parser)
    options = parser.parse_args()
    print(f"{options.runs:,} runs; {machine()}")
    example = make(options.example, 1, 100) if options.example else tiny()
    with (
        running(example, options.convoy) as fleet,
        Client(fleet.profile) as client,
        colleague(fleet) as other,
    ):
        brokers = [psutil.Process(node["pids"][0]) for node in fleet.nodes() if node["role"] == "broker"]
        (first,) = load_scenarios(fleet.scenarios)
        for _ in range(2):
            lone_run(other, first, "alone")
        scenarios = cases(first, options.runs)
        batch = timed("accepted", lambda: client.submit(scenarios, scouts=False))

        def progress() -> tuple[int, float]:
            reply = client.statuses([batch.batch], brief=True, summary=True)
            finished = sum(run.state == "finished" for run in reply.runs)
            finished += sum(each.counts.get("finished", 0) for each in reply.unlisted)
            return finished, sum(sum(broker.cpu_times()[:2]) for broker in brokers)

        for _ in range(2):
            before = progress()
            time.sleep(options.seconds / 2)
            runs, cpu_s = (now - then for now, then in zip(progress(), before, strict=True))
            print(f"{2 * runs / options.seconds:.1f} runs a second, {1e3 * cpu_s / max(runs, 1):.1f} ms each")
            lone_run(other, first, "behind it")
        timed("a summary", progress)
        timed("convoy status", lambda: fleet.client("status", batch.batch))
        print("brokers' memory:", ", ".join(f"{each.memory_info().rss / 1e6:.0f} MB" for each in brokers))
        statuses = timed("cancelled, with every status", lambda: client.cancel(batch))
        same = [run for run in statuses if run.name == "case-0" and run.state == "finished"][-3:]
        for run in same:
            if difference := first_difference(
                client.result(run).table(), fleet.reference(fleet.scenarios[0])
            ):
                raise SystemExit(f"{run.id} differs from the reference: {difference}")
        print(f"{len(same)} results equal the reference")
        timed("deleted", lambda: client.delete(batch))
