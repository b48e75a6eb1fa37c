"""What grows with a scenario is sent in parts, or done in slices between a broker's heartbeats."""

from collections import Counter

import msgspec
import pytest
from support import front, toys
from support.stepping import Host, World

from convoy.master.exact import sheet, stop_history
from convoy.master.placement import host as placed
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.rules import Check
from convoy.wire.formats.records import Kind
from convoy.wire.messages import stepping

SUPPLIERS = ["ash", "birch"]


def world_of():
    world = World()
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    return world


def wired(scenario, *wires):
    return msgspec.structs.replace(scenario, connections=scenario.connections + wires)


def test_no_message_to_a_new_copy_grows_with_the_rounds_of_the_exchange(monkeypatch):
    monkeypatch.setattr(stepping, "PART_BYTES", 40)
    scenario, sizes, carry = toys.ring(SUPPLIERS * 15, 60), [], Host.carry
    for n, unit in enumerate(scenario.units.values()):
        unit.parameters["x0"] = -(64**7) * (n == 0)
    scenario = wired(scenario, *(Wire(f"u{n}.x", f"u{(n + 1) % 30}.c") for n in range(30)))

    def measured(host, message, deliver):
        if type(message).__name__.startswith("Start"):
            sizes.append(len(msgspec.msgpack.encode(message)))
        carry(host, message, deliver)

    monkeypatch.setattr(Host, "carry", measured)
    world = world_of()
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    world.hosts[log.status().units["u0"].host].kill()
    world.finish()
    assert log.status().recoveries and log.rows() == toys.lockstep(scenario)
    row_bytes = 8 * max(group.spec.input_cells + group.spec.output_cells for group in log.job.plan.groups)
    assert max(sizes) < row_bytes + 200


@pytest.mark.parametrize("fault", ["takeover", "restore"])
def test_a_long_delays_history_is_loaded_in_slices(fault, monkeypatch, one_copy_at_a_time):
    monkeypatch.setattr(sheet, "_SLICE_BYTES", 1000)
    monkeypatch.setattr("convoy.master.copies.feeder._PAST_BYTES", 1000)
    world, scenario = world_of(), wired(toys.ring(SUPPLIERS, 1500), Wire("u0.x", "u1.b", 900))
    log, rows, unpack = world.submit(scenario, scouts=False), Counter(), sheet._unpack
    world.until(lambda: log.status().computed_step > 1200)

    def counted(data):
        rows[world.now_s, world.traffic.total()] += (block := unpack(data)).count
        return block

    monkeypatch.setattr(sheet, "_unpack", counted)
    if fault == "takeover":
        world.fail_over()
        assert log.status() is None  # so whoever asks tries again, as during an election
    else:
        world.hosts[log.status().units["u1"].host].kill()
    world.run(8)
    assert rows.total() > 900
    assert max(rows.values()) < 450
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


@pytest.mark.parametrize(("start", "delay_steps"), [(0, 1), (437, 1), (1150, 900)])
def test_a_long_stay_outside_a_stops_limit_is_read_back_in_slices(start, delay_steps, monkeypatch):
    for module, name in (
        (sheet, "_SLICE_BYTES"),
        (stop_history, "_SLICE_BYTES"),
        (stop_history, "_FIRST_BYTES"),
    ):
        monkeypatch.setattr(module, name, 1000)
    world, scenario = world_of(), wired(toys.ring(SUPPLIERS, 1500), Wire("u0.x", "u1.b", delay_steps))
    stop = Check(signal="u0.switch", min=2, start=start, longer_than=1400 - start)
    log = world.submit(msgspec.structs.replace(scenario, stops={"low": stop}), scouts=False)
    world.until(lambda: log.status().computed_step > 1200)
    reads, read = Counter(), type(log).read

    def counted(self, kind, *arguments):
        records = read(self, kind, *arguments)
        if kind == Kind.ROWS:
            reads[world.now_s, world.traffic.total()] += len(records)
        return records

    monkeypatch.setattr(type(log), "read", counted)
    world.fail_over()
    world.until(lambda: log.status() is not None)
    assert max(reads.values()) < 20 and reads.total() > 80
    world.finish()
    assert log.rows() == toys.lockstep(scenario)[:1401]


def test_the_search_for_a_packing_lets_heartbeats_through(monkeypatch):
    cluster, units, could_hold = front.Cluster(), Counter(), placed.Host.could_hold
    for number in range(4):
        cluster.start_host(f"oak-{number}", toys.interface("oak"), seats=250)
    cluster.run(2)

    def counted(host, *groups):
        units[cluster.now_s] += len(groups)
        return could_hold(host, *groups)

    monkeypatch.setattr(placed.Host, "could_hold", counted)
    cluster.submit([Scenario("x", "x", 1.0, 1.0, {f"u{n}": Unit("oak/toy") for n in range(1000)})])
    assert max(units.values()) < 10_000 < units.total()
