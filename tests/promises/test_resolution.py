"""A connection's resolution gives the same bits in the master, a host, the reference and the checker."""

import multiprocessing
import struct
from concurrent.futures import ProcessPoolExecutor

import fmpy
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from support import snippets, toys
from support.fleets import convoy
from support.scenario import wire

from convoy.checker import lockstep
from convoy.client.api import Client
from convoy.master.exact.run import ExactRun
from convoy.master.scouts import layout
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.resolve.resolver import resolve
from convoy.wire._native import Rows, Wiring

FLEET = "[brokers]\ncount = 1\n" + "".join(
    f'[suppliers.{name}]\nhosts = 1\nround_trip_ms = 10\nmodels = "models/{name}"\nscouts = true\n'
    for name in "pq"
)
LOOP = (
    'step = 0.01\nstop = 6\n[resolutions]\n"*.u" = 0.5\n"c.*" = 0.001\n'
    + "".join(f'[units.{unit}]\nmodel = "{owner}/m"\n' for unit, owner in zip("abc", "ppq", strict=True))
    + wire("a.y", "b.u", "resolution = 0.01\nfactor = -3\ndelay_steps = 2")
    + wire("b.y", "c.u", "factor = 0.7\noffset = 0.1234")
    + wire("c.y", "a.u", "sample_steps = 3")
)
# FMPy loads no library that lacks one of these.
UNUSED = """SetDebugLogging Reset GetInteger GetBoolean GetString SetInteger SetBoolean SetString GetFMUstate
SetFMUstate FreeFMUstate SerializedFMUstateSize SerializeFMUstate DeSerializeFMUstate GetDirectionalDerivative
SetRealInputDerivatives GetRealOutputDerivatives CancelStep GetStatus GetRealStatus GetIntegerStatus
GetBooleanStatus GetStringStatus GetTypesPlatform GetVersion"""
STUBS = "".join(f"int fmi2{name}(void) {{ return 0; }}" for name in UNUSED.split())


def by_hand():
    def inputs(a, b, c):
        return round(c / 0.5) * 0.5, round(-3 * a / 0.01) * 0.01, round((0.7 * b + 0.1234) / 0.001) * 0.001

    rows = [[u + 0.37 for u in inputs(0, 0, 0)]]
    for k in range(1, 601):
        read = inputs(rows[max(k - 2, 0)][0], rows[k - 1][1], rows[(k - 1) // 3 * 3][2])
        rows.append([y + 0.01 * (u - y + (k - 1) * 0.01) for y, u in zip(rows[-1], read, strict=True)])
    return {f"{unit}.y": list(values) for unit, values in zip("abc", zip(*rows, strict=True), strict=True)}


def test_every_way_to_run_a_scenario_rounds_alike(tmp_path, monkeypatch):
    monkeypatch.setattr(snippets, "BINARIES", f"binaries/{fmpy.platform}")  # where the checker looks
    for owner in "pq":
        snippets.build(
            tmp_path / f"models/{owner}/m.fmu", STUBS, start="y = u + 0.37;", step="y += h * (u - y + t);"
        )
    (tmp_path / "fleet.toml").write_text(FLEET)
    (scenario := tmp_path / "loop.toml").write_text(LOOP)
    convoy("reference", scenario, "-o", tmp_path / "r.parquet")
    found = [pq.read_table(tmp_path / "r.parquet").to_pydict()]
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        columns = pool.submit(lockstep.run, scenario, tmp_path / "models", 601).result()
    found.append({name: values.tolist() for name, values in columns.items()})
    try:
        convoy("fleet", "up", tmp_path / "fleet.toml", "--dir", tmp_path / "fleet")
        with Client(tmp_path / "fleet/profile.toml") as client:
            first = client.submit(scenario)
            for batch in first, client.submit(scenario, scouts=False), client.rerun(first):
                result = client.result(client.wait(batch)[0])
                found.append(result.table().to_pydict())
                assert [c.resolution for c in result.manifest().scenario.connections] == [0.01, 0.001, 0.5]
    finally:
        convoy("fleet", "down", "--dir", tmp_path / "fleet")
    expected = by_hand()
    assert [{name: each[name] for name in expected} for each in found] == [expected] * 5


@pytest.mark.parametrize("code", ["d", "f4x"])
def test_the_master_gathers_and_matches_rounded_values(code):
    rows = Rows(1, 0)
    rows.put(0, 4, struct.pack("<" + code * 4, 0.125, 0.375, -0.05, 1.4))
    wiring = Wiring([(rows, 0, Schedule(), code != "d", 0.5, 2.0, 0.0, code != "d")])
    rounded = struct.pack("<" + code * 4, 0, 1, 0, 3)  # ties go to even, and there is no -0
    assert wiring.gather(1, 4) == rounded
    assert (wiring.matching(1, 4, rounded), wiring.matching(1, 4, rows.get(0, 4))) == (4, 0)


def test_a_guess_is_extrapolated_before_it_is_rounded():
    plan = resolve(toys.ring(["p", "q"], 1000), [toys.interface(name) for name in "pq"])
    groups = [
        replace(group, sources=tuple(replace(each, resolution=1.0, offset=0.04) for each in group.sources))
        for group in plan.groups
    ]
    exact = ExactRun(replace(plan, groups=tuple(groups)), None, -1, -1)
    for marks, rows in zip(exact.groups, exact.sheet.rows, strict=True):
        rows.scatter(0, 100, marks.signal_cells, struct.pack("<100d", *(k * 0.3 for k in range(100))))
    solver = layout.new_solver(exact.stages[0], exact.sheet)
    solver.solve([99, 99], 110, 1000, 200, True)
    assert struct.unpack("<4d", solver.inputs(0, 101, 4)) == (30, 30, 31, 31)
