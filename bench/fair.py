"""Times a colleague's run behind a busy batch, and divides the hosts between two companies.

python -m bench fair
python -m bench fair --steps 300 --no-scouts

The runs are the campaign's. Its busiest supplier's one-core host gets the last core to itself.
"""

import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import psutil

from bench.campaign import colleagues_run
from bench.support import Fleet, add_program, arguments, machine, scratch_folder
from convoy.client.api import Client, load_scenarios
from convoy.examples.layout import Example
from convoy.examples.write import make, save


@contextmanager
def for_two(example: Example, program: Sequence[str]) -> Iterator[Fleet]:
    with scratch_folder() as folder:
        scenarios, path = save(example, folder), folder / "fleet.toml"
        path.write_text(
            path.read_text().replace("\nmodels", '\ndefaults.customers = ["korvath", "rival"]\nmodels')
        )
        with Fleet(folder, scenarios, program).up() as fleet:
            yield fleet


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=500)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--seconds", type=float, default=30, help="for which a pace is measured")
    add_program(parser)
    options = parser.parse_args()
    example, scouts = make("campaign", options.runs, options.steps, options.seed), not options.no_scouts
    print(f"{options.runs:,} runs of {example.steps} steps; {machine()}")
    with for_two(example, options.convoy) as fleet, Client(fleet.profile) as client:
        *others, last = sorted(os.sched_getaffinity(0))
        for node in fleet.nodes():
            for thread in (each for pid in node["pids"] for each in psutil.Process(pid).threads()):
                os.sched_setaffinity(thread.id, [last] if node["name"] == "voltcell-1" else others or [last])
        operator, profile = fleet.directory / "operator.toml", fleet.folder / "rival.toml"
        invitation = fleet.convoy("invite", "customer", "rival", "--profile", operator).strip()
        fleet.convoy("join", invitation, "--name", "bob", "--output", profile)
        fleet.convoy("broker", "share", "rival", 3, "--profile", operator)

        def paces(*clients: Client) -> list[float]:
            def steps() -> list[int]:
                return [sum(run.saved_step or 0 for run in c.status("last", brief=True)) for c in clients]

            time.sleep(options.seconds / 2)
            before = steps()
            time.sleep(options.seconds)
            return [(now - then) / options.seconds for now, then in zip(steps(), before, strict=True)]

        one_more, scenarios = colleagues_run(fleet, scouts), load_scenarios(fleet.scenarios)
        for _ in range(3):
            print(f"a colleague's run, alone: {one_more()}")
        client.submit(scenarios, scouts=scouts)
        print(f"the batch alone: {paces(client)[0]:.0f} steps a second")
        for _ in range(3):
            print(f"behind the batch: {one_more()}")
        with Client(profile) as rival:
            rival.submit(scenarios, scouts=scouts)
            print("with shares of 1 and 3: {:.0f} and {:.0f} steps a second".format(*paces(client, rival)))
