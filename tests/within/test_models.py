"""With real models and scouts, a master and the reference give the same bits, which the checker allows."""

import hashlib
import shutil
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

import numpy as np
import pytest
from msgspec.structs import replace
from support.fmi import interface
from support.real_workers import RealWorker
from support.stepping import Host, World
from support.tiny import Lab, U, var

from convoy.checker import lockstep
from convoy.client.results.inputs import Inputs
from convoy.client.results.selection import Selection
from convoy.fmi.run.group import ModelError
from convoy.reference import plain_loop
from convoy.reference.results import reference_results
from convoy.scenario.model.within import Within
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
WITHIN = Within(1e-5, 0.1, 250)
PLANT = """
step = 0.01
stop = 9
tables.load.file = "load.csv"
units.weather = {model = "ash/lag", parameters = {rate = 0.01}}
units.a = {model = "ash/lag", parameters = {rate = 0.1}}
units.b = {model = "birch/lag", parameters = {rate = 0.05}}
units.slow = {model = "birch/lag", parameters = {rate = 0.2}, step = 0.03}
units.c = {model = "ash/lag", parameters = {rate = 0.3}}
units.meter = {model = "birch/lag", parameters = {rate = 0.5}}
events = [{input = "a.u", at = 2, until = 3, add = 0.5}, {input = "b.u", at = 5, until = 5.5, set = 1}]
connections = [
    {from = "load.x", to = "weather.u"},
    {from = "weather.y", to = "a.v", delay_steps = 0},
    {from = "a.y", to = "b.u", delay_steps = 0},
    {from = "b.y", to = "slow.u", average = true},
    {from = "b.y", to = "b.v", delay_steps = 3, factor = 0.1},
    {from = "slow.y", to = "c.u", sample_steps = 4},
    {from = "b.y", to = "c.v", resolution = 0.01, factor = 0.5},
    {from = "c.y", to = "a.u", factor = -0.6, offset = 0.1},
    {from = "c.y", to = "meter.u"},
]
"""


@pytest.fixture
def lag(tmp_path):
    """It crashes on an input beyond its `limit`, and turns its inputs' last bits into noise."""
    variables = [U, var("y", 2, "output", typed='nominal="0.25"'), var("v", 3, "input")]
    model = Lab(tmp_path).model(
        "lag",
        [*variables, var("rate", 4, "parameter"), var("limit", 5, "parameter"), var("end", 6, "parameter")],
        step="""if (V[5] && fabs(V[1]) > V[5]) return ERROR;
            if (V[6] && t + h > V[6] - 1e-9) m->ends = true, *reached = t + h;
            long bits; memcpy(&bits, V + 1, 8);
            V[2] += V[4] * (V[1] / (1 + fabs(V[1]) / 4) + V[3] - V[2]) + bits % 1009 * 1e-13""",
    )
    for supplier in SUPPLIERS:
        shutil.copytree(tmp_path / "models" / "s", tmp_path / "models" / supplier)
    loads = (
        f"{k / 100},{(min(k, 200) - min(max(k - 200, 0), 350) + max(k - 550, 0)) / 64}\n" for k in range(901)
    )
    (tmp_path / "load.csv").write_text("time,x\n" + "".join(loads))
    return model


def scenario_of(folder, text=PLANT, within=WITHIN):
    (folder / "plant.toml").write_text(text)
    return replace(load(folder / "plant.toml")[0], within=within, date=0)


def offers(model):
    return [replace(interface(model, name), scouts=True, exact_state=False) for name in SUPPLIERS]


def on_a_master(scenario, model, folder, takeover_s=None):
    world = World()
    for offer in offers(model):
        world.hosts[offer.supplier] = host = Host(world, offer.supplier, offer, 0.06)
        host.worker_type = partial(RealWorker, {model.sha256: model}, folder)
    log = world.submit(scenario)
    if takeover_s:
        world.after(takeover_s, world.fail_over)
    world.finish()
    world.run(1)
    return log, b"".join(blocks.unpack(data).rows for kind, _, data in log.records if kind == Kind.ROWS)


def plain(plan, model):
    return b"".join(plain_loop.run(plan, {model.sha256: model}))


def columns(plan, model, rows):
    """With the inputs, as `results --inputs` has them."""
    inputs = Inputs(plan, lambda supplier, _: interface(model, supplier))
    tables = [table_rows(table, plan.step_s, 0, plan.steps + 1) for table in plan.tables]
    cells = np.hstack(
        [np.frombuffer(each, np.uint64).reshape(plan.steps + 1, -1) for each in (rows, *tables)]
    )
    whole = np.vstack([block for _, block in inputs.appended(0, lambda _: [(0, cells)])]).view(float)
    return {column.name: whole[:, column.cell] for column in (*plan.columns, *inputs.columns)}


def checked(folder, given, coupling):
    (file := folder / "checked.toml").write_text(f"{PLANT}\n[coupling]\n{coupling}")
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        return pool.submit(lockstep.run, file, folder / "models", 10**6, given).result()


def test_a_master_gives_the_references_bits_also_after_a_takeover(lag, tmp_path):
    log, rows = on_a_master(scenario_of(tmp_path), lag, tmp_path, takeover_s=4)
    assert log.epoch == 2 and log.status().state == "finished" and len(log.job.plan.coupled.banded) == 4
    assert rows == plain(log.job.plan, lag)


def test_the_checker_repeats_the_rows_from_the_inputs_and_knows_their_bands(lag, tmp_path):
    plan = resolve(scenario_of(tmp_path), offers(lag))
    assert {signal.nominal for signal in plan.coupled.signals} == {0.25}
    ours = columns(plan, lag, plain(plan, lag))
    theirs = checked(tmp_path, ours, "within = 1e-5\nwithin_change = 0.1")
    assert all((theirs[column.name] == ours[column.name]).all() for column in plan.columns)
    with pytest.raises(ValueError, match="too far"):
        checked(tmp_path, ours, "within = 1e-6")


def test_the_command_gives_the_plain_loops_bits(lag, tmp_path):
    scenario = scenario_of(tmp_path)
    with reference_results([scenario], tmp_path / "models", Selection(inputs=True)) as (result,):
        found = result.table()
    plan = resolve(scenario, offers(lag))
    assert (found["meter.y"].to_numpy() == columns(plan, lag, plain(plan, lag))["meter.y"]).all()


def test_a_stop_ends_it_where_the_whole_run_meets_that(lag, tmp_path):
    whole = resolve(scenario_of(tmp_path), offers(lag))
    log, rows = on_a_master(
        scenario_of(tmp_path, PLANT + 'stops.low = {signal = "b.y", min = -0.1}'), lag, tmp_path
    )
    assert log.status().stopped_by and WITHIN.span_steps < log.status().saved_step < whole.steps
    assert rows == plain(log.job.plan, lag) == plain(whole, lag)[: len(rows)]


@pytest.mark.parametrize("step", [250, 251, 333])
def test_a_unit_that_may_end_finishes_it(lag, tmp_path, step):
    text = PLANT.replace("rate = 0.05}", f"rate = 0.05, end = {step / 100}}}, may_end = true")
    log, rows = on_a_master(scenario_of(tmp_path, text), lag, tmp_path, takeover_s=3)
    assert (log.status().state, log.status().saved_step) == ("finished", step), log.status().error
    assert rows == plain(log.job.plan, lag)


def test_a_model_that_fails_on_accepted_inputs_fails_both_alike(lag, tmp_path):
    text = PLANT.replace("rate = 0.05", "rate = 0.05, limit = 1.2")
    log, rows = on_a_master(scenario_of(tmp_path, text), lag, tmp_path)
    given = []
    with pytest.raises(ModelError) as failure:
        given.extend(plain_loop.run(log.job.plan, {lag.sha256: lag}))
    assert '"b"' in log.status().error and f"step {failure.value.step}" in log.status().error
    assert rows == b"".join(given) and failure.value.step > 100


def test_runs_of_different_lengths_share_their_whole_spans(lag, tmp_path):
    long, short = (
        resolve(scenario_of(tmp_path, PLANT.replace("stop = 9", f"stop = {s}")), offers(lag)) for s in (9, 6)
    )
    shared_bytes = 8 * long.row_cells * (2 * WITHIN.span_steps + 1)
    assert plain(long, lag)[:shared_bytes] == plain(short, lag)[:shared_bytes]


def test_this_version_of_the_algorithm_keeps_its_bits(lag, tmp_path):
    """A change that fails this needs a new VERSION, as reruns must repeat what was stored."""
    ash, birch = offers(lag)
    plans = (resolve(scenario_of(tmp_path), [ash, replace(birch, is_large=each)]) for each in (False, True))
    rows = b"".join(plain(plan, lag) for plan in plans)
    assert (Within(0).version, hashlib.sha256(rows).hexdigest()[:16]) == (4, "d3c62097a9e12643")
