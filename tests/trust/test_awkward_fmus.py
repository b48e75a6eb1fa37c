"""Awkward FMUs through the whole system, with scouts and with their host killed, against plain FMPy."""

import csv
from itertools import pairwise
from pathlib import Path

import mdfreader
import pyarrow.parquet
import pytest
from support import fmus, plain_fmpy
from support.trust import STEP_S, fleet_of, scenario
from support.waiting import until

from convoy.errors import Refused

STEPS = 600
# One ring, paced by its first unit. So all of ash's units share a worker.
RING = {
    "slow": ("ash/slow", {"y0": 1.0}),
    "global1": ("ash/global_gain", {"gain": 0.25}),
    "global2": ("ash/global_gain", {"gain": -3.0}),
    "prints": ("ash/prints", {}),
    "blocks": ("ash/blocks_in_terminate", {}),
    "sources": ("birch/sources_only", {}),
    "writes": ("ash/writes_file", {}),
    "python": ("ash/python", {"gain": 2.0}),
    "late": ("ash/restores_late", {}),
    "rounds": ("ash/rounds_up", {}),
    "deaf": ("ash/plain", {"gain": 0.0}),  # in one process FMPy cannot keep the rounding to `rounds`
}
WIRES = [(f"{a}.y", f"{b}.u") for a, b in pairwise([*RING, "slow"])]
# Two echoes on different suppliers swap these at every step.
SWAPPED = {
    "Float32": (0.5, -3.0),
    **{f"Int{bits}": (-(1 << bits - 1), (1 << bits - 1) - 1) for bits in (8, 16, 32, 64)},
    **{f"UInt{bits}": (0, (1 << bits) - 1) for bits in (8, 16, 32, 64)},
    "Boolean": (True, False),
    "Enumeration": (-7, 40),
    "String": ('say "grün",\nplease', "x"),
    "Binary": (b"\x01/\x00\xff", b"\x02"),
    "Matrix": ([1.5, 2.5, 3.5, 4.5, 5.5, 6.5], [0.0] * 6),
    "Names": (["one", "two"], ["three", "four"]),
}


def echoes(version):
    kinds = [kind for kind in fmus.ECHO_TYPES[version] if kind in SWAPPED]
    names = [f"ash{version}", f"birch{version}"]
    units = {
        name: (f"{name[:-1]}/echo{version}", {f"{kind}_start": SWAPPED[kind][side] for kind in kinds})
        for side, name in enumerate(names)
    }
    wires = [(f"{a}.{kind}_out", f"{b}.{kind}_in") for a, b in (names, names[::-1]) for kind in kinds]
    expected = {
        f"{name}.{kind}_out": [SWAPPED[kind][(side + step) % 2] for step in range(STEPS + 1)]
        for side, name in enumerate(names)
        for kind in kinds
    }
    return units, [*wires, ("slow.y", f"{names[0]}.Float64_in")], expected


def from_fmpy(models):
    units = {name: (models / f"{model}.fmu", values) for name, (model, values) in RING.items()}
    units["rounds"] = units["rounds"][0], {"at_step": -1}
    units["sources"] = units["deaf"][0], {}  # the same lag, compiled
    rows = plain_fmpy.run(units, [plain_fmpy.Link(*wire) for wire in WIRES], STEP_S, STEPS)
    return {name: [row[name] for row in rows] for name in rows[0]}


def scalars(columns):
    """As CSV and MDF name them."""
    for name, values in columns.items():
        if isinstance(values[0], list):
            places = ["1", "2"] if "Names" in name else [f"{i},{j}" for i in (1, 2) for j in (1, 2, 3)]
            yield from ((f"{name}[{place}]", [v[n] for v in values]) for n, place in enumerate(places))
        else:
            yield name, values


def spelt(value):
    return value.hex() if isinstance(value, bytes) else str(int(value) if isinstance(value, bool) else value)


def test_they_give_what_fmpy_gives_in_every_format(tmp_path, monkeypatch, capfd):
    models = tmp_path / "models"
    for model in {model for model, _ in RING.values()} | {"ash/unrepeatable"}:
        supplier, name = model.split("/")
        fmus.build(name, models / supplier)
    units, wires, expected = dict(RING), list(WIRES), {}
    for version in 2, 3:
        for supplier in "ash", "birch":
            fmus.build("echo", models / supplier, version, f"echo{version}")
        more_units, more_wires, more_expected = echoes(version)
        units, wires, expected = units | more_units, wires + more_wires, expected | more_expected

    # The gate holds the ring through an echo, which `deaf` does not hear.
    units |= {"gate": ("gate/gate", {"gain": 2.0}), "held": ("birch/echo3", {})}
    wires.remove(("rounds.y", "deaf.u"))
    wires += [
        ("rounds.count", "held.Int32_in"),
        ("held.Float64_out", "deaf.u"),
        ("gate.y", "held.Float64_in"),
    ]

    keen = {"scouts": True, "exact_state": True, "recovery_target_s": 1e-4}
    suppliers = {"ash": keen | {"defaults": {"images": False}}, "birch": keen}
    with fleet_of(tmp_path, suppliers, held_at=STEPS // 2) as night:
        assert night.fleet.model_problems() == []
        with pytest.raises(Refused, match="ash/unrepeatable does not repeat itself"):
            night.client.submit(scenario("never", 5, {"a": "ash/unrepeatable"}))
        batch = night.client.submit(scenario("awkward", STEPS, units, wires)).batch
        night.until(batch, lambda run: (run.saved_step or 0) > STEPS // 6 or run.ended_at)
        night.fleet.kill("ash")
        night.fleet.start("ash")
        night.gate.release()
        (run,) = night.client.wait(batch)
        assert (run.state, run.error) == ("finished", None)
        assert {recovery.unit for recovery in run.recoveries} == {n for n in units if "ash/" in units[n][0]}
        for ending in "parquet", "csv", "mf4":
            night.convoy("results", run.id, "-o", tmp_path / f"result.{ending}")
        (host,) = night.fleet.status("ash")
        until(lambda: not list(Path(host.data, "work").iterdir()))  # even the worker that blocks has gone

    monkeypatch.chdir(tmp_path)
    expected |= from_fmpy(models)
    capfd.readouterr()
    table = pyarrow.parquet.read_table(tmp_path / "result.parquet").to_pydict()
    rounded_to_nearest = expected.pop("rounds.y")
    assert rounded_to_nearest != table["rounds.y"] == pytest.approx(rounded_to_nearest)
    assert {name: table[name] for name in expected} == expected

    with (tmp_path / "result.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    mdf = mdfreader.Mdf(str(tmp_path / "result.mf4"))
    for name, values in scalars(expected):
        cells, channel = [row[name] for row in rows], list(mdf.get_channel_data(name))
        if isinstance(values[0], float):
            assert list(map(float, cells)) == values, name
        else:
            assert cells == list(map(spelt, values)), name
        if isinstance(values[0], bytes):
            lengths = mdf.get_channel_data(f"{name}.length")
            channel = [bytes(data)[:length] for data, length in zip(channel, lengths, strict=True)]
        assert channel == values, name
