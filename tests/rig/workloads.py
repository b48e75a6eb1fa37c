"""The scenarios of a record: made from `convoy example`, dressed by odd.py, and with their right answers
from oracle.py."""

import hashlib
import multiprocessing
import os
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ProcessPoolExecutor

import fmpy
import numpy as np
import pyarrow.parquet

from convoy.checker import lockstep
from rig import odd, oracle

# Every other name is an example as it comes. These are its thermal vehicles with their loops opened, so
# that units run ahead.
OPENED = {"open": "night", "open-heavy": "heavy"}


def open_loops(spec, keep_cabin):
    """Drops each wire that leads back to an earlier unit, except perhaps the one that closes the cabin's
    loop."""
    order = sorted(spec["units"], key=lambda name: name not in ("route", "weather"))

    def forward(wire):
        return order.index(wire["from"].split(".")[0]) < order.index(wire["to"].split(".")[0])

    spec["connections"] = [
        wire
        for wire in spec["connections"]
        if forward(wire) or (keep_cabin and wire["from"] == "cabin.temperature")
    ]


def add_example(folder, name, runs, steps, seed, suppliers, loops):
    """Adds one workload's models and scenarios to `folder`, and its suppliers' fleet entries to
    `suppliers`."""
    if name == "tiny":  # two meters, which cost next to nothing
        suppliers[odd.SWAPPED.split("/")[0]] = {"round_trip_ms": 10, "models": "models/rotorwerk"}
        for index in range(runs):
            spec = {
                "step": 0.01,
                "stop": (steps + index) / 100,
                "units": {"meter": {"model": odd.SWAPPED}, "counter": {"model": odd.SWAPPED}},
                "connections": [{"from": "meter.y", "to": "counter.u"}],
            }
            (folder / "scenarios" / f"{name}-{index:02}.toml").write_text(odd.text_of(spec))
        return
    if name == "pair":  # a cheap loop of two suppliers. It needs a plan with `extras`
        for index in range(runs):
            spec = {
                "step": 0.01,
                "stop": (steps + index) / 100,
                "units": {each: {"model": f"{each}/echo"} for each in odd.SUPPLIERS},
                "connections": [
                    {"from": "osprey.y", "to": "petrel.u"},
                    {"from": "petrel.y", "to": "osprey.u"},
                ],
            }
            (folder / "scenarios" / f"{name}-{index:02}.toml").write_text(odd.text_of(spec))
        return
    part = folder / "part"
    subprocess.run(
        [
            sys.executable,
            "-m",
            "convoy",
            "example",
            OPENED.get(name, name),
            part,
            "--runs",
            str(runs * (2 if name in OPENED else 1)),
            "--steps",
            str(steps),
            "--seed",
            str(seed),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    specs = [tomllib.loads(path.read_text()) for path in sorted(part.glob("scenarios/*.toml"))]
    entries = tomllib.loads((part / "fleet.toml").read_text())["suppliers"]
    owners = (
        dict(zip(entries, sorted(suppliers) * len(entries), strict=False))
        if name == "ring" and suppliers
        else {}
    )  # this spares 16 suppliers' hosts
    for index, spec in enumerate(
        [spec for spec in specs if name not in OPENED or "driver" not in spec["units"]]
    ):
        if name in OPENED:
            open_loops(spec, keep_cabin=loops and name == "open" and index % 3 == 2)
        if name == "open-heavy":  # about 0.2 ms a step, so that its runs last long enough to get snapshots
            spec["units"]["pack"]["parameters"]["substeps"] = 230
        for unit in spec["units"].values():
            supplier, model = unit["model"].split("/")
            unit["model"] = f"{owners.get(supplier, supplier)}/{model}"
            (target := folder / "models" / f"{unit['model']}.fmu").parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(part / "models" / supplier / f"{model}.fmu", target)
            if supplier not in owners:
                suppliers.setdefault(
                    supplier,
                    {k: v for k, v in entries[supplier].items() if k not in ("scouts", "exact_state")},
                )  # the plan says
        odd.add_meter(spec)
        (folder / "scenarios" / f"{name}-{index:02}.toml").write_text(odd.text_of(spec))
    shutil.rmtree(part)


def within_bands(scenario, scratch, columns):
    """The rows of a scenario that gets `[coupling]`. Convoy picks its inputs, and the checker's loop takes
    those only if they lie in their bands."""
    spec = tomllib.loads(scenario.read_text())
    spec["coupling"] = {"within": 1e-5, "within_change": 0.1, "span_steps": 300}
    scenario.write_text(odd.text_of(spec))
    picked, models = scratch / f"{scenario.stem}.parquet", scratch / "models"
    command = "convoy", "reference", scenario, "--models", models, "--inputs", "-o", picked
    subprocess.run([sys.executable, "-m", *command], check=True, capture_output=True)
    table = pyarrow.parquet.read_table(picked)
    given = {name: table[name].to_numpy() for name in table.column_names}
    rows = lockstep.run(scenario, models, table.num_rows, given)
    return np.column_stack([rows[name].astype(float) for name in columns])


def right_answer(scenario, scratch, chosen, seed, banded):
    """Saves the rows that the run must have, and gives what else the judge must know. `chosen` are its
    oddities, or None."""
    os.environ["PROMISES_ORACLE"] = "1"
    measures, rows, end, secrets = oracle.plain_loop(scenario, scratch)
    columns, known = list(measures), {"checks": {}, "figures": {}}
    if banded:
        rows = within_bands(scenario, scratch, columns)
    if chosen is not None:
        known, other = odd.add_limits(scenario, chosen, rows, measures, seed)
        known |= {"other rules": other, "odd": sorted(chosen)}
        for stop in known.pop("stops").values():
            if (last := oracle.first_stay(stop, *oracle.span(stop, rows, columns))[1]) is not None:
                rows, end = rows[: last + 1], {"state": "finished", "stopped": True}
    np.save(scratch / f"{scenario.stem}.npy", rows)
    spec = tomllib.loads(scenario.read_text())
    return {
        "columns": columns,
        "last": len(rows) - 1,
        "steps": round(spec["stop"] / spec["step"]),
        **end,
        **known,
        "units": {name: unit["model"] for name, unit in spec["units"].items()},
    }, secrets


def build(folder, plan, seed):
    """Writes the plan's models and scenarios. The folder vN holds the models and right rows with build N
    of the meter.

    Returns the suppliers' fleet entries, what the judge must know, and bytes that only the models' states
    hold.
    """
    suppliers, facts, chosen, secrets = {}, {"scenarios": {}, "versions": {}}, {}, {odd.STATE_MARK.encode()}
    (folder / "scenarios").mkdir(parents=True)
    for name, (runs, steps) in plan.mix.items():
        add_example(folder, name, runs, steps, seed, suppliers, plan.loops)
    odd.build_meter(folder, 0)
    if plan.extras:
        odd.build_models(folder, plan.extras)
        suppliers |= {
            name: entry | {"defaults.shared_paths": [str(folder / "site")]}
            for name, entry in odd.SUPPLIERS.items()
        }
        facts["one instance"] = list(odd.SUPPLIERS)  # their models share a path, with few seats or none
        if plan.extras.keys() & {"hoarder", "coupling", "pure"}:
            odd.build_contained_models(folder, "ballast" in plan.extras)
            suppliers["heron"] = {"round_trip_ms": 20, "models": "models/heron"}
        reals = {
            (f"{fmu.parent.name}/{fmu.stem}", v.name)
            for fmu in folder.glob("models/*/*.fmu")
            for v in fmpy.read_model_description(str(fmu), validate=False).modelVariables
            if v.type in ("Real", "Float64")
        }
        for index, path in enumerate(sorted(folder.glob("scenarios/*.toml"))):
            chosen[path] = odd.dress(path, index, plan.extras, lambda *key: key in reals, seed)
    for path in list(chosen) * plan.same_names:  # a twin that differs only from some late step on
        spec = tomllib.loads(path.read_text())
        if "meter" in spec["units"]:
            spec["events"] = [{"input": "meter.u", "at": spec["stop"] // 2, "add": 1e-3}]
            (twin := path.with_stem(f"{path.stem}-late")).write_text(odd.text_of(spec))
            chosen[twin] = chosen[path]
    if "seated" in plan.extras:
        suppliers["osprey"] = suppliers["osprey"] | {"policy.seated.seats": odd.SEATS}
        facts["seats"] = odd.SEATS
    if plan.others:  # the rival may run one small scenario, and so see one supplier
        (path := folder / "scenarios" / "route.toml").write_text(
            'step = 0.01\nstop = 5\nconnections = []\n[units.route]\nmodel = "pilotlab/route"\n'
        )
        chosen[path] = set()
        suppliers["pilotlab"] = suppliers["pilotlab"] | {"policy.route.customers": ["korvath", "rival"]}
        facts |= {"open to all": "route", "open suppliers": ["pilotlab"]}
    for entry in suppliers.values() if plan.competitor else ():
        entry["defaults.customers"] = ["korvath", "rival"]
    replaced = not plan.extras and any("stores" in lane for lane in plan.lanes)
    scratches = [folder / f"v{version}" for version in range(1 + replaced)]
    for version, scratch in enumerate(scratches):
        shutil.copytree(folder / "models", scratch / "models")
        if version:
            odd.build_meter(scratch, version)
        for fmu in scratch.glob("models/*/*.fmu"):
            fmpy.extract(str(fmu), str(scratch / fmu.parent.name / fmu.stem))
        facts["versions"][
            hashlib.sha256((scratch / "models" / f"{odd.SWAPPED}.fmu").read_bytes()).hexdigest()
        ] = version
    with ProcessPoolExecutor(
        min(8, len(os.sched_getaffinity(0))), multiprocessing.get_context("spawn")
    ) as pool:
        jobs = [
            (path, pool.submit(right_answer, path, scratch, chosen.get(path), seed, plan.banded))
            for path in sorted(folder.glob("scenarios/*.toml"))
            for scratch in scratches
        ]
        for path, job in jobs:
            facts["scenarios"][path.stem], found = job.result()
            secrets.update(found)
    return suppliers, facts, secrets
