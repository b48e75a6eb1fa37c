"""Runs at 1e3d05e7, in this place. It gives the figures for public FMUs in journal/runner.md.

python journal/experiments/public_images.py FOLDER old > old.jsonl     # with the Python of release 0.5.0
python journal/experiments/public_images.py FOLDER old.jsonl

Each FMU takes up to 300 steps on moving inputs. The second command takes them where a host would. In a runner
it also restores an image from half way, and takes the rest again.
"""

import json
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import ConvoyError

try:
    from convoy.fmi.probe import qualify
    from convoy.fmi.probe.describe import unpack
    from convoy.fmi.probe.trial import Pass
except ImportError:  # release 0.5.0
    from convoy.fmi import qualify
    from convoy.fmi.describe import unpack
    from convoy.fmi.trial import Pass


def old(model):
    with qualify._trials(model, model.default_step_s, 60, 0) as trials:
        return list(trials.baseline(Pass(300, budget_s=3))[0].rows.values())


def new(model, expected):
    problem, steps = qualify.probe(model).images_problem, len(expected) - 1
    with qualify._trials(model, model.default_step_s, 60, 0) as trials:
        (found,) = trials.baseline(Pass(300, budget_s=3 if not problem else 60))
        if not problem:
            trials._model = replace(model, is_contained=True)
            (found,) = trials.run(Pass(steps, save_at=(50,)))
            problem = found.problem
    return list(found.rows.values())[: steps + 1] == expected, problem or "image"


folder, mode = sys.argv[1:]
before = {} if mode == "old" else dict(map(json.loads, Path(mode).read_text().splitlines()))
for fmu in sorted(Path(folder).glob("*.fmu")):
    if mode == "old" or len(before.get(fmu.name, ())) > 1:
        with tempfile.TemporaryDirectory() as scratch:
            try:
                model = unpack(fmu, Path(scratch, "m"))
                result = old(model) if mode == "old" else new(model, before[fmu.name])
            except ConvoyError as error:
                result = [str(error)]
        print(json.dumps([fmu.name, result]), flush=True)
