"""Times a study of many short runs, and the commands that follow it, and checks its results.

python -m bench campaign --runs 200 --no-scouts
python -m bench campaign --runs 2000 --steps 100      # little but starts
python -m bench campaign --runs 100 --colleague 15    # one more run, 15 s behind the batch, against alone

Every run must finish, with the parameters that were drawn for it. `--checked` of them, drawn by lot, are
compared with `convoy reference`, which is given the parameters that the report shows.
"""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import tomli_w

from bench.night import cpu_by_role
from bench.support import Fleet, add_program, arguments, cores, every, first_difference, machine, running
from convoy.client.api import Client, load_scenarios
from convoy.client.reports.verdict import RunReport
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet as Nodes

_LOOK_S = 3.0


def check(fleet: Fleet, reports: list[RunReport], chosen: list[RunReport]) -> None:
    drawn = {each.name: each.units["pack"].parameters["soc0"] for each in load_scenarios(fleet.scenarios)}
    ran = {each.name: each.parameters["pack.soc0"] for each in reports if each.state == "finished"}
    if sorted(each.name for each in reports) != sorted(drawn) or not ran.items() <= drawn.items():
        raise SystemExit("the runs are not those that were drawn")

    def fault(run: RunReport) -> str | None:
        study = next(path for path in fleet.scenarios if run.name.startswith(path.stem))
        grid = tomli_w.dumps({"sweep": {"grid": {key: [value] for key, value in run.parameters.items()}}})
        (file := fleet.folder / f"{run.name}.toml").write_text(study.read_text().split("[sweep")[0] + grid)
        difference = first_difference(fleet.result({"id": run.id}), fleet.reference(file))
        return difference and f"{run.name} differs from the reference: {difference}"

    with ThreadPoolExecutor(cores()) as pool:
        if faults := list(filter(None, pool.map(fault, chosen))):
            raise SystemExit("\n".join(faults))


def colleagues_run(fleet: Fleet, scouts: bool) -> Callable[[], str]:
    """Gives a call that times one of the study's runs as another person's."""
    operator, profile = Nodes(fleet.directory).operator_profile, fleet.folder / "colleague.toml"
    invitation = fleet.convoy("invite", "customer", "korvath", "--profile", operator).strip()
    fleet.convoy("join", invitation, "--name", "colleague", "--output", profile)
    scenario = load_scenarios(fleet.scenarios[0])[0]

    def timed() -> str:
        with Client(profile) as client:
            began_at = time.time()
            (run,) = client.wait(client.submit(scenario, scouts=scouts, cold=True))
        if not (run.state == "finished" and run.started_at and run.ended_at):
            raise SystemExit(f"the colleague's run is {run.state}: {run.error}")
        return f"started after {run.started_at - began_at:.1f} s, ended after {run.ended_at - began_at:.1f} s"

    return timed


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=200)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--checked", type=int, default=12)
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--colleague", type=float, metavar="SECONDS")
    add_program(parser)
    options = parser.parse_args()
    example = make("campaign", options.runs, options.steps, options.seed)
    print(f"{options.runs:,} runs of {example.steps} steps, {example.brokers} brokers; {machine()}")
    with running(example, options.convoy) as fleet, Client(fleet.profile) as client:

        def timed(*words: object) -> str:
            began_s, output = time.monotonic(), fleet.client(*words)
            print(f"{words[0]}: {time.monotonic() - began_s:.1f} s")
            return output

        def look() -> None:
            processes.append(sum(len(n.pids) for n in Nodes(fleet.directory).status() if n.role == "host"))
            stalled.update(run.id for run in client.status(batch, brief=True) if run.state == "stalled")

        if options.colleague:
            one_more = colleagues_run(fleet, not options.no_scouts)
            print(f"a colleague's run, alone: {one_more()}")
        processes, stalled, before, began_at = [0], set[str](), cpu_by_role(fleet), time.time()
        batch = timed("submit", *fleet.scenarios, "--id", *["--no-scouts"] * options.no_scouts).strip()
        timed("status", batch)
        with every(_LOOK_S, look):
            if options.colleague:
                time.sleep(options.colleague)
                print(f"behind the batch: {one_more()}")
            runs = client.wait(batch)
        cpu, seconds = cpu_by_role(fleet) - before, max(run.ended_at or 0 for run in runs) - began_at
        took_s = [run.ended_at - run.started_at for run in runs if run.ended_at and run.started_at]
        print(f"the batch: {seconds:.1f} s; a run: median {median(took_s):.1f} s, most {max(took_s):.1f} s")
        print(f"hosts had up to {max(processes):,} processes, and {len(stalled):,} runs were seen stalled")
        print("CPU a run:", ", ".join(f"{role} {1000 * s / len(runs):.0f} ms" for role, s in cpu.items()))
        began_s, reports = time.monotonic(), client.report(batch).runs
        print(f"report: {time.monotonic() - began_s:.1f} s")
        if wrong := [each for each in reports if each.state != "finished"]:
            raise SystemExit(f"{wrong[0].name} is {wrong[0].state}: {wrong[0].reason}")
        check(fleet, reports, random.sample(reports, checked := min(options.checked, len(reports))))
    print(f"all {len(reports):,} runs finished, and {checked} drawn by lot equal the reference")
