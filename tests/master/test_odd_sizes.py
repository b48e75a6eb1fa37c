"""Runs with empty arrays, very wide loops, a large initial exchange, or a very late epoch."""

from random import Random

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Log, World

from convoy.errors import Refused
from convoy.log.model import ERA_EPOCHS, MAX_RECORD_BYTES
from convoy.master import runlog
from convoy.master.exact.run import ExactRun
from convoy.master.runlog import ExchangeRecord
from convoy.master.scouts import layout
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.stepping import Beginning

SUPPLIERS = ["ash", "birch"]


def plan_with_arrays(size, suppliers, wires):
    def model(supplier):
        us, ys = (Variable(name, shape=(size,), cells=size) for name in ("us", "ys"))
        return replace(toys.interface(supplier), inputs=(Variable("u"), us), outputs=(Variable("y"), ys))

    units = {f"u{n}": Unit(f"{supplier}/toy") for n, supplier in enumerate(suppliers)}
    connections = tuple(Wire(*wire.split(">")) for wire in wires.split())
    return resolve(Scenario("x", "x", 1.0, 1000.0, units, connections), [model(name) for name in SUPPLIERS])


def taken_over(plan):
    """The status of a run that a master has found initialised."""
    world = World()
    log = Log(world, Job("run", "batch", "korvath", plan, 0.0))
    rows = [bytes(8 * group.spec.output_cells) for group in plan.groups]
    runlog.write_exchange(log, ExchangeRecord([Beginning([], row) for row in rows], True), 0)
    world.run(1)
    world.masters.lead(log.job, 1, log, world.now_s)
    world.run(1)
    return log.status()


def test_an_empty_array_inside_a_group_is_no_signal():
    plan = plan_with_arrays(0, ["ash", "ash", "birch"], "u0.y>u1.u u1.y>u2.u u2.y>u0.u u1.ys>u0.us")
    exact = ExactRun(plan, None, -1, -1)
    assert len(layout.new_solver(exact.stages[0], exact.sheet).seen()) == 3


@pytest.mark.parametrize("wires", ["u0.y>u1.u u1.ys>u0.us", "u0.ys>u1.us u1.ys>u0.us"])
def test_a_loop_that_only_empty_arrays_close_needs_no_scouts(wires):
    assert taken_over(plan_with_arrays(0, SUPPLIERS, wires)).loops == []


@pytest.mark.parametrize(("size", "scouted"), [(2048, True), (2049, False), (30_000, False)])
def test_a_loop_too_wide_for_a_quick_round_gets_no_scouts_and_says_so(size, scouted):
    (loop,) = taken_over(plan_with_arrays(size, SUPPLIERS, "u0.ys>u1.us u1.ys>u0.us")).loops
    assert ("scouts serve up to 8,192" not in (loop.scouts_off or "")) == scouted


def test_an_exchange_larger_than_a_record_is_saved_after_the_parts_of_one_that_was_not():
    world, row = World(), Random(0).randbytes(MAX_RECORD_BYTES // 4)
    log, exchange = (
        Log(world, Job("run", "", "", None, 0.0)),
        ExchangeRecord([Beginning([row] * 5, b"")], True),
    )
    runlog.write_exchange(log, ExchangeRecord([Beginning([row[::-1]], b"")], False), 0)
    del log.records[2:]
    log.saved = 2
    runlog.write_exchange(log, exchange, 0)
    log.saved = len(log.records)
    assert max(len(data) for *_, data in log.records) <= MAX_RECORD_BYTES
    assert runlog.read_exchange(log, log.last(Kind.EXCHANGE)[1]) == exchange


def test_a_run_whose_exchange_needs_several_records_survives_its_master_and_a_host(monkeypatch):
    world, scenario, append = World(), toys.ring(SUPPLIERS * 6, 100), Log.append

    def limited(log, kind, mark, data):
        if kind == Kind.EXCHANGE and len(data) > 64:
            raise Refused("over the limit")
        return append(log, kind, mark, data)

    monkeypatch.setattr(Log, "append", limited)
    monkeypatch.setattr(runlog, "_PART_BYTES", 64)
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    world.fail_over()
    world.run(1)
    world.hosts[log.status().units["u0"].host].kill()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


@pytest.mark.parametrize("overrides", [128, 256, 100_000])
def test_turns_fit_a_hosts_integers_after_any_number_of_overrides(overrides):
    world, scenario = World(), toys.ring(SUPPLIERS, 300)
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    log = world.submit(scenario)
    log.epoch = overrides * ERA_EPOCHS
    world.fail_over()
    world.until(lambda: log.status().computed_step > 0)
    turns = [copy.stream.turn for copy in world.masters._copies.values()]
    assert turns and max(turns) < 1 << 63
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
