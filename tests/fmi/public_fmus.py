"""Runs a folder of FMUs on real fleets, with scouts and with hosts killed, against plain FMPy.

In tests/:
    python -m fmi.public_fmus alone FOLDER [NAME...]      # each FMU
    python -m fmi.public_fmus coupled FOLDER [NAME...]    # the systems of public_systems.toml

It prints the tables of journal/figures/public-fmus.md, which describes the method.
"""

import argparse
import math
import multiprocessing
import os
import pickle
import shutil
import tempfile
import time
import tomllib
from array import array
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from multiprocessing.managers import BaseManager
from pathlib import Path

import fmpy
from msgspec import structs
from support import fmus, plain_fmpy
from support.plain_fmpy import Link
from support.trust import fleet_of, scenario
from support.waiting import until

from convoy.errors import Refused
from convoy.fmi.probe import qualify
from convoy.fmi.probe.describe import unpack
from convoy.scenario.model.definition import Wire

ROUND_TRIP_S = 0.02
STEPS = 2000  # of the undisturbed run
MOST_STEPS = 200_000
KILLED_RUN_S = 12.0  # about how long the second run would take without its fault
SAME, FAILS_TOO = "same bits", "; FMPy fails too"
UNHARMED = "none needed"
PARTNER = "plain"  # the tests' own lag
HOSTS = {"hosts": 2, "cores": 2, "round_trip_ms": ROUND_TRIP_S * 1e3}
KEEN = {"scouts": True, "exact_state": True, "recovery_target_s": 0.001}
# A host takes no snapshot while a replay would be quicker, as it is for most of these short runs.
DEAR_REPLAYS = """
import sys
if "host" in sys.orig_argv:
    from convoy.host.load import recovery_cost
    recovery_cost._BROKER_S *= 1e4
"""


@dataclass
class System:
    units: dict[str, str]  # each one's SUPPLIER/MODEL; the suppliers are a and b
    links: list[Link]
    step_s: float
    steps: int = STEPS
    paced: bool = False  # it has no loop of its own, so one of partners holds it back
    most_steps: int = MOST_STEPS  # that its models allow

    def scenario(self):
        wires = tuple(
            Wire(*link[:4], factor=link.factor, offset=None if link.factor is None else link.offset)
            for link in self.links
        )
        plain = scenario("public", 1, self.units)
        return structs.replace(plain, step_s=self.step_s, stop_s=self.steps * self.step_s, connections=wires)


def exact(values: list) -> object:
    if isinstance(values[0], list):
        return exact([element for value in values for element in value])
    if isinstance(values[0], float):
        return array("d", values).tobytes()
    return [value.encode() if isinstance(value, str) else b"" if value is None else value for value in values]


def _in_its_own_process(*arguments):
    """As the manual has it. Two models that call rand() would otherwise disturb each other."""
    BaseManager.register("Unit", plain_fmpy.Unit)
    manager = BaseManager(ctx=multiprocessing.get_context("fork"))
    manager.start()
    return manager.Unit(*arguments)


def _write_fmpy_columns(system: System, folder: Path) -> None:
    os.chdir(folder)
    for stream in 1, 2:
        os.dup2(os.open("fmpy.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), stream)
    units = {}
    for name, model in system.units.items():
        units[name] = folder / "models" / f"{model}.fmu", {}
    alone = sum(not model.endswith(PARTNER) for model in system.units.values()) == 1
    unit = plain_fmpy.Unit if alone else _in_its_own_process
    rows = plain_fmpy.run(units, system.links, system.step_s, system.steps, unit)
    Path("fmpy.pickle").write_bytes(pickle.dumps({name: [row[name] for row in rows] for name in rows[0]}))


def by_fmpy(system: System, folder: Path) -> dict[str, list] | None:
    """In a process of its own, as a model may crash."""
    result = folder / "fmpy.pickle"
    result.unlink(missing_ok=True)
    process = multiprocessing.get_context("spawn").Process(target=_write_fmpy_columns, args=(system, folder))
    process.start()
    process.join()
    return pickle.loads(result.read_bytes()) if result.exists() else None


def verdict(night, run, system: System) -> str:
    expected = by_fmpy(system, night.folder)
    if run.state != "finished":
        nan = expected and any(value != value for values in expected.values() for value in values)
        return run.error.partition(". ")[0] + ("; FMPy FINISHES" if expected and not nan else FAILS_TOO)
    if expected is None:
        return "runs; FMPy fails"
    table = night.client.result(run).table().to_pydict()
    wrong = [
        name for name, values in expected.items() if name not in table or exact(table[name]) != exact(values)
    ]
    return f"DIFFERS in {wrong[0]}" if wrong else SAME


def run_with_hosts_killed(night, system: System):
    """Spare hosts drain until then, so that every unit is on one that is killed."""
    batch = night.client.submit(system.scenario(), scouts=not system.paced).batch
    kill_step = system.steps * (0.6 if system.paced else 0.4)
    night.until(batch, lambda run: (run.saved_step or 0) > kill_step or run.ended_at, 600)
    night.fleet.kill("a-1", "b-1")
    for drain in drain_files(night):
        drain.unlink()
    return night.client.wait(batch)[0]


def drain_files(night) -> list[Path]:
    return [Path(host.data, "drain") for host in night.fleet.status("a-2", "b-2")]


def recovery(run, unit: str) -> str:
    found = [each for each in run.recoveries if each.unit == unit]
    if not found:
        return UNHARMED if run.state == "finished" else ""
    how = "image" if found[-1].from_image else "snapshot" if found[-1].is_restore else "replay"
    if any(unit in note.partition(":")[0].split(", ") and "unfaithful" in note for note in run.notes):
        how += " after an unfaithful snapshot"
    return f"{how}, {found[-1].seconds:.1f} s"


def examine(system: System, pace: int, source: Path, folder: Path):
    """The verdict of both runs, the scouts' gain and cost, and the run in which hosts were killed."""
    for model in {*system.units.values(), f"a/{PARTNER}", f"b/{PARTNER}"}:
        supplier, name = model.split("/")
        (folder / "models" / supplier).mkdir(parents=True, exist_ok=True)
        if name == PARTNER:
            fmus.build(PARTNER, folder / "models" / supplier)
        else:
            shutil.copy(source / f"{name}.fmu", folder / "models" / supplier)
    with fleet_of(folder, dict.fromkeys("ab", HOSTS | KEEN), brokers=3) as night:
        for drain in drain_files(night):
            drain.touch()
        until(lambda: sum(host.draining for host in night.client.hosts()) == 2)
        time.sleep(1)  # for the other brokers to hear it too
        verdicts, gain = set(), ["", ""]
        if not system.paced:
            (run,) = night.client.wait(night.client.submit(system.scenario()).batch)
            verdicts.add(verdict(night, run, system))
            if run.state != "finished":
                return verdicts.pop(), gain, run
            loop = run.loops[0]
            gain = [f"{loop.steps_per_round_trip:.1f}", f"{loop.scout_steps_per_step:.0f}"]
            gain[0] += f" ({loop.scouts_off})" if loop.scouts_off else ""
            steps_per_s = system.steps / (run.ended_at - run.started_at)
            system = replace(system, steps=min(round(steps_per_s * pace * KILLED_RUN_S), system.most_steps))
        run = run_with_hosts_killed(night, system)
        verdicts.add(verdict(night, run, system))
        return "; ".join(sorted(verdicts - {SAME})) or SAME, gain, run


def examine_until_hit(system: System, source: Path, restores: bool = False):
    """Models' paces and lifetimes vary, so the run is resized until the kill falls within it.

    If the model `restores`, the kill must also follow its first snapshot.
    """
    pace = 1
    for _ in range(3):
        with tempfile.TemporaryDirectory() as folder:
            said, gain, run = examine(system, pace, source, Path(folder))
        if said.endswith(FAILS_TOO) and run.saved_step > 20:
            system = replace(system, step_s=system.step_s / 10)
        elif run.state == "finished" and (
            not run.recoveries
            or (system.paced and recovery(run, "fmu") == UNHARMED)
            or (restores and not recovery(run, "fmu").startswith(("image", "snapshot")))
        ):
            pace *= 5
        else:
            break
    return said, gain, run


def with_partner(fmu: Path, model, step_cost_s: float, folder: Path) -> System:
    """Its first real output drives a lag at another supplier, which moves its first real input."""
    own = {"fmu": f"a/{fmu.stem}"}
    u, y = (
        next((v for v in variables if v.type == "Float64" and not v.shape), None)
        for variables in (model.inputs, model.outputs)
    )
    step_s = min(model.default_step_s, 0.01)
    if not (u and y):
        experiment = fmpy.read_model_description(fmu, validate=False).defaultExperiment
        stop_s = float((experiment and experiment.stopTime) or 1) or 1.0
        delay_steps = round(MOST_STEPS * ROUND_TRIP_S / KILLED_RUN_S)
        links = [Link("p.y", "q.u", delay_steps), Link("q.y", "p.u", delay_steps)]
        units = own | {"p": f"a/{PARTNER}", "q": f"b/{PARTNER}"}
        step_s = min(step_s, stop_s / 2 / MOST_STEPS)
        if own_s := model.timing.internal_step_s:  # a step that does not divide it is refused
            step_s = own_s / math.ceil(own_s / step_s)
        return System(units, links, step_s, MOST_STEPS, paced=True)
    (folder / "models" / "a").mkdir(parents=True)
    shutil.copy(fmu, folder / "models" / "a")
    open_loop = by_fmpy(System(own, [], step_s, 20), folder) or {}
    size = max([1.0, *map(abs, open_loop.get(f"fmu.{y.name}", ()))])
    start = u.start or 0.0
    links = [
        Link(f"fmu.{y.name}", "lag.u", factor=-0.5 / size),
        Link("lag.y", f"fmu.{u.name}", factor=0.1 * max(abs(start), 1.0), offset=start),
    ]
    return System(own | {"lag": f"b/{PARTNER}"}, links, step_s, min(STEPS, round(5 / max(step_cost_s, 1e-6))))


def alone(source: Path, name: str) -> list[str]:
    fmu = source / f"{name}.fmu"
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        try:
            model = unpack(fmu, folder / "model")
        except Refused as refusal:
            return [name, "refused: " + str(refusal).split(": ", 1)[1].split(";")[0]]
        probe = qualify.evidence(model, 200, min(model.default_step_s, 0.01), budget_s=1, timeout_s=20).probe
        has_snapshots = probe.restores or not probe.images_problem
        try:
            said, gain, run = examine_until_hit(
                with_partner(fmu, model, probe.step_cost_s, folder), source, has_snapshots
            )
        except Refused as refusal:
            return [name, f"refused: {refusal}"]
    how = recovery(run, "fmu")
    if not has_snapshots and probe.restore_problem != qualify.NOT_DECLARED:
        how += f" ({probe.restore_problem})"
    said += "" if model.outputs else "; no outputs"
    return [name, model.tool, model.fmi_version, f"{probe.step_cost_s * 1e6:.1f}", said, *gain, how]


def systems() -> dict[str, dict]:
    return tomllib.loads(Path(__file__).with_name("public_systems.toml").read_text())


def coupled(source: Path, name: str) -> list[str]:
    table = systems()[name]
    links = [Link(*wire.split(" -> ")) for wire in table["wires"]]
    links += [Link(*wire.split(" -> "), factor=1) for wire in table.get("enumerations", ())]
    system = System(table["units"], links, table["step"], most_steps=table.get("most_steps", MOST_STEPS))
    said, gain, run = examine_until_hit(system, source)
    recoveries = (f"{model[2:]}: {recovery(run, unit)}" for unit, model in system.units.items())
    return [name, said, *gain, f"{run.steps:,}", "; ".join(recoveries)]


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("way", choices=["alone", "coupled"])
    parser.add_argument("folder", type=lambda text: Path(text).absolute())
    parser.add_argument("names", nargs="*")
    parser.add_argument("--jobs", type=int, default=4, help="fleets at once")
    given = parser.parse_args()
    every = sorted(fmu.stem for fmu in given.folder.glob("*.fmu")) if given.way == "alone" else systems()
    work = {"alone": alone, "coupled": coupled}[given.way]
    with tempfile.TemporaryDirectory() as site, ProcessPoolExecutor(given.jobs) as pool:
        Path(site, "sitecustomize.py").write_text(DEAR_REPLAYS)
        os.environ["PYTHONPATH"] = os.pathsep.join([site, *filter(None, [os.environ.get("PYTHONPATH")])])
        rows = {name: pool.submit(work, given.folder, name) for name in given.names or every}
        for name, row in rows.items():
            cells = [name, f"ERROR: {row.exception()!r}"] if row.exception() else row.result()
            print("| " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
