"""Tries every FMU in a folder against plain FMPy, and prints a table.

In tests/: python -m fmi.public_fmus FOLDER
"""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import plain_fmpy
from support.fmi import bits, plan_of, values_of

from convoy.errors import Refused
from convoy.fmi import qualify, reference
from convoy.fmi.describe import unpack

STEPS = 200


def run_alone(way: str, fmu: Path, folder: Path) -> None:
    model = unpack(fmu, folder / way)
    step_s = min(model.default_step_s, 0.01)
    if way == "fmpy":
        rows = plain_fmpy.run({"a": (fmu, {})}, [], step_s, STEPS)
    else:
        plan = plan_of(folder, {"a": ("owner", model, {})}, [], STEPS, step_s)
        blocks = list(reference.run(plan, {model.sha256: model}))
        rows = values_of(plan, blocks) if plan.columns else [{}] * (STEPS + 1)
    exact = [{k: int(v) if isinstance(v, int) else v for k, v in row.items()} for row in bits(rows)]
    (folder / f"{way}.json").write_text(json.dumps(exact, default=repr))


def rows_by(way: str, fmu: Path, folder: Path) -> list | None:
    """In a process of its own, as a model may crash."""
    command = [sys.executable, __file__, way, fmu, folder]
    subprocess.run(
        command,
        cwd=folder,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
        capture_output=True,
    )
    path = folder / f"{way}.json"
    return json.loads(path.read_text()) if path.exists() else None


def examine(fmu: Path) -> list[str]:
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        try:
            model = unpack(fmu, folder / "model")
        except Refused as refusal:
            return [fmu.stem, "", "", "refused: " + str(refusal).split(": ", 1)[1].split(";")[0], "", "", ""]
        ours, theirs = rows_by("convoy", fmu, folder), rows_by("fmpy", fmu, folder)
        evidence = qualify.evidence(model, STEPS, min(model.default_step_s, 0.01), budget_s=1, timeout_s=20)
    if ours and theirs:
        verdict = ("same bits" if ours[0] else "runs; no outputs") if ours == theirs else "DIFFERS"
    else:
        verdict = "fails in " + " and ".join(
            way for way, rows in (("Convoy", ours), ("FMPy", theirs)) if not rows
        )
    probe = evidence.probe
    recovery = (
        "replay" if probe.restore_problem == qualify.NOT_DECLARED else f"replay: {probe.restore_problem}"
    )
    return [
        fmu.stem,
        model.tool[:28],
        model.fmi_version,
        verdict,
        f"{probe.step_cost_s * 1e6:.1f}",
        f"no: {evidence.scouts_off}" if evidence.scouts_off else "yes",
        "snapshot" if probe.restores else recovery,
    ]


def main(folder: Path) -> None:
    print("| FMU | Exporter | FMI | Against FMPy | Step (µs) | Scouts | Recovery |\n" + "| --- " * 7 + "|")
    with ThreadPoolExecutor(4) as pool:
        for cells in pool.map(examine, sorted(folder.absolute().glob("*.fmu"))):
            print("| " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    if len(sys.argv) == 2:
        main(Path(sys.argv[1]))
    else:
        run_alone(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]))
