"""Real fleets and the real command, for tests.

with running(tmp_path, "exact", steps=200) as night:
    batch = night.client.submit(night.scenarios).batch
    night.fleet.kill("broker-2")
    night.assert_matches_reference(night.client.wait(batch))
"""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from support.gate import Gate
from support.waiting import until_status

from convoy.client.api import Client, load_scenarios
from convoy.client.results.selection import Selection
from convoy.examples.layout import Example
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet
from convoy.reference.results import reference_results


def convoy(*arguments, profile=None, expect=0, cwd=None) -> subprocess.CompletedProcess:
    """Runs the command, and checks its exit status and that it shows no traceback."""
    environment = {key: value for key, value in os.environ.items() if key != "CONVOY_PROFILE"}
    if profile:
        environment["CONVOY_PROFILE"] = str(profile)
    command = [sys.executable, "-m", "convoy", *map(str, arguments)]
    done = subprocess.run(command, env=environment, cwd=cwd, capture_output=True, text=True)
    assert done.returncode == expect, f"{command}\n{done.stdout}\n{done.stderr}"
    assert "Traceback" not in done.stderr, done.stderr
    return done


@dataclass
class Night:
    folder: Path  # holds fleet.toml, models/ and scenarios/
    scenarios: list[Path]
    fleet: Fleet
    client: Client
    gate: Gate | None = None

    def convoy(self, *arguments, expect=0) -> subprocess.CompletedProcess:
        return convoy(*arguments, profile=self.fleet.profile, expect=expect)

    def json(self, *arguments, expect=0):
        return json.loads(self.convoy(*arguments, "--json", expect=expect).stdout)

    def until(self, target, condition, timeout_s=120):
        """The target's first run, once `condition` holds for its status."""
        return until_status(lambda: self.client.status(target)[0], condition, timeout_s, gate=self.gate)

    def assert_matches_reference(self, runs, scenarios=None, **options):
        """The runs finished with the bits of `convoy reference` for the scenario files of the same names."""
        assert [(run.state, run.error) for run in runs] == [("finished", None)] * len(runs)
        by_name = {scenario.name: scenario for scenario in load_scenarios(scenarios or self.scenarios)}
        wanted = [by_name[run.name] for run in runs]
        with reference_results(wanted, self.folder / "models", Selection(), **options) as references:
            for run, reference in zip(runs, references, strict=True):
                assert self.client.result(run).manifest().digest == reference.manifest().digest, run.name


@contextmanager
def running(
    folder: Path, example: str | Example = "exact", runs=None, steps=None, seed=1, held_at=None
) -> Iterator[Night]:
    """An example, by name or from `examples.write.make`, written to `folder` and with its fleet up.

    With `held_at`, no run saves a later step until `night.gate` lets it.
    """
    scenarios = save(make(example, runs, steps, seed) if isinstance(example, str) else example, folder)
    if gate := held_at and Gate(folder, held_at):
        gate.join(scenarios)
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, scenarios, fleet, client, gate)
