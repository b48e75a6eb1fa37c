"""What-ifs on real processes, from files."""

import json

import pytest
from support.fleets import running
from support.lab import GAIN, U, Y, var
from support.waiting import restored_steps

from convoy.client.api import load_scenarios
from convoy.fmi.runner import continuity


def write_what_ifs(night, parent, more=""):
    """A sweep that is half as long again as the first scenario, and differs after its step 400."""
    (base,) = load_scenarios(night.scenarios[0])
    target = next(wire.target for wire in base.connections if not wire.target.startswith("gate"))
    file = night.scenarios[0].with_name("what-if.toml")
    file.write_text(
        f'base = "{night.scenarios[0].name}"\nstop = {base.stop_s * 1.5}\n{more}\n'
        f'start_from = {{ run = "{parent}", at = {400 * base.step_s} }}\n'
        f'[[events]]\nname = "fault"\ninput = "{target}"\nat = {400 * base.step_s}\nset = 0\n'
        '[sweep.grid]\n"events.fault.set" = [0, 1]\n'
    )
    return file


def test_a_sweep_from_a_parent_survives_deaths_in_its_replay_and_its_parents_deletion(tmp_path):
    with running(tmp_path, "exact", runs=1, steps=600, held_at=10**6) as night:
        (parent,) = night.client.wait(night.client.submit(night.scenarios))
        file = write_what_ifs(night, parent.name)
        assert (
            "units." in night.convoy("check", file, "--set", "units.gate.parameters.gain=3", expect=2).stderr
        )
        night.gate.hold_at(200)
        batch = night.json("submit", file)["batch"]
        for run in night.client.status(batch):
            held = night.until(run.id, lambda run: run.saved_step > 0 and run.computed_step >= 400)
        assert held.saved_step <= 200
        night.client.delete(parent.id)
        night.fleet.kill(held.master, next(iter(held.units.values())).host)
        night.gate.release()
        runs = night.client.wait(batch)
        night.assert_matches_reference(runs, [file])
        assert all(f"It starts from the rows of {parent.id} up to step 400." in run.notes for run in runs)
        assert f"starts from {parent.id}" in night.convoy("status", runs[0].id).stdout
        assert night.client.result(runs[0]).manifest().start_from.run == parent.id


@pytest.mark.skipif(not continuity.can_trap_cpuid(), reason="this CPU cannot trap cpuid")
def test_images_serve_other_events_and_a_later_end_also_after_a_death(lab):
    """The loop is in lockstep, so its runners attend their mailboxes as they reach those steps."""
    step = "R[2] += h * (1 - R[1]) + R[4];"
    for supplier in "st":
        lab.fmu("m", [U, Y, GAIN, var("push", 4, "input", 0)], step=step, supplier=supplier)
    lab.up(hosts=2)
    units, wires = {"a": "m", "b": "t/m"}, [("a.y", "b.u"), ("b.y", "a.u")]

    def scenario(name, stop, top, *events):
        more = "".join(f'[[events]]\ninput = "{to}"\nat = {at}\n{change}\n' for to, at, change in events)
        return lab.scenario(name, units, wires, 0.001, stop, more, top)

    early = "b.push", 0.1, "set = 0.25"
    parent = lab.wait(lab.submit(scenario("parent", 0.6, "save_at = [0.3, 0.6]", early)))
    assert (len(parent["kept"]), parent["notes"]) == (8, [])
    lab.fleet("kill", "s-1")
    for at, replayed in (0.3, []), (0.6, []), (0.45, ["a"]):
        events = (
            (*early[:2], f"{early[2]}\nuntil = {at + 0.05:g}"),
            ("a.push" if replayed else "a.u", at, "add = 3"),
        )
        run = lab.submit(scenario("run", 0.9, f'start_from = {{ run = "parent", at = {at} }}', *events))
        assert lab.columns(run) == lab.reference()
        for unit in units:
            assert set(restored_steps(lab.dir, run, unit)) == (
                {600 if at == 0.6 else 300} if unit not in replayed else set()
            )
    said = json.loads(
        lab.convoy("host", "usage", "--config", lab.dir / "nodes/t-1/host.toml", "--json").stdout
    )
    assert [each["states"] for each in said["kept"]] == [4]
