"""What a master holds of one run's rows."""

import tracemalloc
from array import array
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Log, World

from convoy.master import footprint
from convoy.master.copies.copy import Copy, Slot, Stream
from convoy.master.copies.feeder import Feeder
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import Past, Sheet
from convoy.master.surroundings import Clock
from convoy.scenario.model.definition import Scenario, Series, Unit, Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.wire.messages.stepping import Attached

SUPPLIERS = ["ash", "birch"]


def wide_plan(units, inputs, outputs, wires, **more):
    us, ys = Variable("us", shape=(inputs,), cells=inputs), Variable("ys", shape=(outputs,), cells=outputs)
    model = replace(toys.interface("ash"), inputs=(us,), outputs=(ys,))
    members = {f"u{n}": Unit("ash/toy") for n in range(units)}
    return resolve(Scenario("x", "x", 1.0, 1e6, members, tuple(wires), **more), [model])


class Zeros:
    """A log of rows that compress to nearly nothing."""

    def __init__(self, cells, count):
        self._cells, self._count, self._rows = cells, count, bytes(8 * cells * count)

    def read(self, kind, from_mark, limit_bytes):
        first, records = from_mark - from_mark % self._count, []
        while len(records) < 100 and sum(len(data) for _, data in records) < limit_bytes:
            records.append(
                (first + self._count - 1, blocks.pack(first, self._count, self._cells, self._rows))
            )
            first += self._count
        return records


def held_bytes(make):
    tracemalloc.start()
    try:
        _kept = make()
        return tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()


def ahead_bytes(plan, clock):
    cells = plan.row_cells + sum(len(table.columns) for table in plan.tables)
    return Feeder(ExactRun(plan, None, -1, -1), None, None, clock).ceiling * cells * 8


def test_a_replay_loads_no_more_records_than_it_needs():
    plan = wide_plan(1, 1, 20_000, [])
    assert Past(plan, Zeros(20_000, 7)).sheet(0, 30).rows[0].end == 35


def test_the_replays_of_many_groups_together_hold_about_as_much_as_one_of_all():
    plan = wide_plan(50, 1, 100, [Wire(f"u{n}.ys[1]", f"u{n + 1}.us[1]") for n in range(49)])
    log = Zeros(plan.row_cells, 25)
    whole_bytes = held_bytes(lambda: Past(plan, log).sheet(0, 200))
    assert held_bytes(lambda: [Past(plan, log, n).sheet(0, 200) for n in range(50)]) < 2 * whole_bytes


@pytest.mark.parametrize("seed", range(25))
def test_one_groups_past_gives_what_the_whole_sheet_does(seed):
    random = Random(seed)
    plan = resolve(toys.random_scenario(random, SUPPLIERS, 60, "x"), list(map(toys.interface, SUPPLIERS)))
    log, whole = Log(World(), None), Sheet(plan, 0)
    for first in range(0, 61, 7):
        rows = random.randbytes(7 * plan.row_cells * 8)
        log.records.append((Kind.ROWS, first + 6, blocks.pack(first, 7, plan.row_cells, rows)))
    log.saved = len(log.records)
    whole.load(log, 60)
    for index in range(len(plan.groups)):
        past, done = Past(plan, log, index), random.randrange(30)
        while done < 60:
            count = random.randint(1, 60 - done)
            sheet = past.sheet(done, done + count)
            assert sheet.inputs(index, done + 1, count) == whole.inputs(index, done + 1, count)
            assert sheet.rows[index].get(done + 1, count) == whole.rows[index].get(done + 1, count)
            done += count


def test_a_tables_columns_count_against_the_credit():
    columns = tuple(f"c{n}" for n in range(1, 2001))
    table = Series(columns, (None,) * len(columns), array("d", [0, 1e6]).tobytes(), bytes(16 * len(columns)))
    wires = [Wire(f"t.{name}", f"u0.us[{name[1:]}]") for name in columns]
    assert ahead_bytes(wide_plan(1, 2000, 1, wires, tables={"t": table}), Clock()) <= 32 << 20


def test_a_long_delay_buys_no_credit_and_counts_against_the_brokers_budget():
    plan = wide_plan(2, 1, 30, [Wire("u0.ys[1]", "u1.us[1]", 500_000)])
    assert ahead_bytes(plan, Clock()) <= 32 << 20
    assert footprint.footprint_bytes(plan, 0, ()) > 500_000 * plan.row_cells * 8


@pytest.mark.parametrize("seed", range(6))
def test_a_master_with_less_credit_than_the_last_goes_on(monkeypatch, seed):
    world, scenario = World(seed), toys.ring(SUPPLIERS, 3000)
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    scenario = replace(scenario, connections=scenario.connections[: 1 + seed % 2])
    log = world.submit(scenario)
    reader = world.masters._runs[log.job.id].roster.slots[-1]
    while not reader.working or reader.working.stream.sent < 200:
        world.run(0.001)
    world.run(0.04)  # the reader has taken that block, and its rows have yet to arrive
    monkeypatch.setattr(footprint, "credit_bytes", lambda runs: 0)
    world.hosts[log.status().units["u0"].host].kill()
    world.fail_over()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


def test_all_groups_may_reach_the_end_of_a_block_that_an_earlier_master_fed_to_one():
    """That block is checked whole, against rows that its producers may have to compute again."""
    exact = ExactRun(wide_plan(2, 1, 1, [Wire("u0.ys", "u1.us")]), None, -1, -1)
    feeder = Feeder(exact, Mock(difference_at_start=lambda *_: None), None, Clock(credit_bytes=0))
    copy = Copy("c", "r", Slot(exact.groups[1]), Mock(), Role.WORKING, 0.0, Stream(1, 1, None), 0)
    assert feeder.ceiling < 5000
    attached = Attached("c", 1, 0, 5000, 0, 0)
    assert feeder.fits_log(copy, attached)
    feeder.begin_turn(copy, attached)
    assert feeder.ceiling == 5000
