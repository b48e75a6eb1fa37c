"""A change of policy, or a scout that differs from its unit, ends a model's scouts."""

import struct

import pytest
from msgspec.structs import replace
from support import toys
from support.lab import U, Y
from support.stepping import World
from support.waiting import audit_entries, until

from convoy.host.models.offering import REACHES_OUT
from convoy.scenario.model.interface import SCOUT_DIFFERS


def test_an_owner_who_switches_scouts_off_ends_those_at_work():
    world, scenario = World(), toys.ring(["ash", "birch"], 3000)
    for name in "ash", "birch":
        world.supplier(name, hosts=1, round_trip_s=0.06)
    world.run(2)
    log, agent = world.submit(scenario), world.hosts["birch-1"].agent
    world.until(lambda: agent.meter.scout_cpu_s > 0)
    before, agent.config.scouts = replace(agent.config), False
    agent.policy_changed(before)
    world.run(1)
    used_s = agent.meter.scout_cpu_s
    world.finish()
    assert agent.meter.scout_cpu_s == used_s and log.rows() == toys.lockstep(scenario)
    assert log.status().loops[0].scouts_off == "birch: not switched on"


def test_a_build_whose_scout_has_differed_gets_none_in_later_runs_on_any_host():
    world, scenario = World(), toys.ring(["ash", "birch"], 800)
    for name in "ash", "birch":
        world.supplier(name, hosts=2, round_trip_s=0.06)
    world.run(2)
    world.flaw = lambda what, step: what == "scout" and step == 500
    first = world.submit(scenario)
    world.finish()
    world.run(2)
    (barred,) = {name[:-2] for name, host in world.hosts.items() if host.agent.unlike_scouts}
    assert all(world.hosts[f"{barred}-{n}"].agent.unlike_scouts for n in (1, 2))
    second = world.submit(scenario)
    world.finish()
    assert "disagreed" in first.status().loops[0].scouts_off
    assert second.status().loops[0].scouts_off == f"{barred}: {SCOUT_DIFFERS}"
    assert second.rows() == toys.lockstep(scenario)


def test_a_model_that_can_write_outside_meets_no_scouts_rows(lab):  # bug 24
    """A misled step is undone only in a model's own folders."""
    for supplier, name in ("a", "inside"), ("b", "inside"), ("b", "outside"):
        lab.fmu(name, [U, Y], supplier=supplier, step="R[2] += h * (1 - R[1]);")
    policy = f'policy.outside = {{ shared_paths = ["{lab.folder}"], seats = 16 }}'
    lab.up(round_trip_ms=20, more=f"scouts = true\n{policy}")
    loops, wires = {}, [("x.y", "y.u"), ("y.y", "x.u")]
    for name in "inside", "outside":
        run = lab.submit(lab.scenario(name, {"x": "a/inside", "y": f"b/{name}"}, wires, 0.01, 2))
        status = lab.wait(run)
        assert status["state"] == "finished"
        (loops[name],) = status["loops"]
    assert not loops["inside"]["scouts_off"]
    assert REACHES_OUT in loops["outside"]["scouts_off"]

    def spent_s():
        """By its own copies. Its neighbour's scout may answer once before the master hears the refusal."""
        entries = audit_entries(lab.folder, "ended")
        return [entry["scout_cpu_s"] for entry in entries if entry["models"] == ["outside"]]

    until(lambda: len(spent_s()) >= 2)
    assert not any(spent_s())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 24: real units step on unchecked rows")
def test_a_scout_that_first_differs_after_the_probe_misleads_no_real_unit(monkeypatch):
    world, scenario = World(), toys.ring(["ash", "birch"], 800)
    right, taken, advance = toys.lockstep(scenario), [], toys.ToyGroup.advance

    def noting(group, inputs, count, budget_s, what="step"):
        first = group.step + 1
        done, rows = advance(group, inputs, count, budget_s, what)
        if what == "step":
            other = "u1.x" if group.spec.units[0].name == "u0" else "u0.x"
            values = struct.unpack_from(f"<{done}q", inputs)
            taken.extend((value, right[step - 1][other]) for step, value in enumerate(values, first))
        return done, rows

    monkeypatch.setattr(toys.ToyGroup, "advance", noting)
    for name in "ash", "birch":
        world.supplier(name, hosts=2, round_trip_s=0.06)
    world.run(2)
    world.flaw = lambda what, step: what == "scout" and step == 503  # within a window
    world.submit(scenario)
    world.finish()
    assert sum(given != due for given, due in taken) == 0
