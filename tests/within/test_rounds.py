"""Real masters and agents take toy loops within a band, on the fake clock."""

import struct
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace
from support import banded, toys
from support.rings import SPAN, SUPPLIERS, finished, offers, ring, world_of

from convoy.errors import Refused
from convoy.fmi.run.scouts import Answer
from convoy.master.runlog import saved_places
from convoy.scenario.model.definition import Wire
from convoy.scenario.model.within import Within
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.resolve.unresolve import pinned
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.within.relaxation import Relaxation


@pytest.mark.parametrize(("last", "least_steps"), [("ash", 8.5), ("cedar", 4.8)], ids=["small", "large"])
def test_a_noisy_loop_takes_many_steps_a_round_and_says_that_it_is_not_exact(last, least_steps):
    log = (world := world_of()).submit(scenario := ring(suppliers=["ash", "birch", last]))
    assert finished(world, log) == banded.rows_of(scenario) != toys.lockstep(scenario)
    assert log.status().loops[0].steps_per_round > least_steps
    assert log.status().coupling == scenario.within


@pytest.mark.parametrize("seed", range(12))
def test_faults_and_placements_change_no_bit(seed):
    random = Random(seed)
    scenario = banded.smoothed(random, toys.ring(random.sample(SUPPLIERS * 2, 4), 400, memory=2000), 64)
    log = (world := world_of(seed=seed)).submit(scenario)
    for _ in range(12):
        world.run(random.uniform(0, 2))
        fault = random.choice(["kill", "hang up", "cut", "worker", "fail over", "fail over", "drain"])
        world.befall(random.choice(list(world.hosts.values())), fault, random, 3)
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_new_master_repeats_only_the_span_that_was_under_way(monkeypatch):
    scenario, begun, begin = ring(), [], Relaxation.__init__
    right = banded.rows_of(scenario)
    monkeypatch.setattr(Relaxation, "__init__", lambda *each: begun.append(each[2]) or begin(*each))
    log = (world := world_of()).submit(scenario)
    world.until(lambda: len(begun) == 3)
    world.fail_over()
    assert finished(world, log) == right
    assert begun == [1, SPAN, 2 * SPAN, 2 * SPAN, 3 * SPAN]


def test_a_new_master_knows_ranges_that_lie_far_back(monkeypatch):
    step = toys.Toy._step_smoothly

    def fading(toy, k):
        step(toy, k)
        toy.y *= 0.5 if k > 100 else 1

    monkeypatch.setattr(toys.Toy, "_step_smoothly", fading)
    log = (world := world_of()).submit(scenario := replace(ring(1400), within=Within(1e-5, 0, SPAN)))
    world.until(lambda: log.status().saved_step >= 4 * SPAN)
    world.fail_over()
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_loop_that_takes_one_step_a_round_saves_long_before_its_span_would_end():
    scenario = replace(ring(500, memory=1), within=Within(1e-12))
    scenario = replace(
        scenario, connections=(*scenario.connections, Wire("u2.x", "u1.b"), Wire("u1.x", "u2.b"))
    )
    scenario.units["u1"].parameters["memory"] = 1
    log = (world := world_of()).submit(scenario)
    assert world.until(lambda: log.status().saved_step > 1) < 15 and log.status().saved_step < 500
    world.fail_over()
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_loop_that_is_not_so_slow_keeps_its_span(monkeypatch):
    monkeypatch.setattr("convoy.within.relaxation._MOST_ROUNDS", 40)
    monkeypatch.setattr("convoy.within.relaxation._SLOW_PACE", 3)
    spans, begin = [], Relaxation.__init__
    monkeypatch.setattr(Relaxation, "__init__", lambda *each: spans.append(each[0]) or begin(*each))
    banded.accepted(replace(ring(1000, SUPPLIERS[:2]), within=Within(1e-2, 0.1)))
    assert len(spans) == 1 and spans[0].rounds > 40


def test_a_run_in_a_long_span_has_a_pace_and_is_held_up_only_if_its_scouts_are():
    class Late(toys.ToyGroup):
        is_late = False

        def scouted(self):
            return None if self.is_late and self.spec.units[0].name == "u1" else self._answer

    world = world_of(Late)
    for host in world.hosts.values():
        host.round_trip_s = 0.5
    log = world.submit(replace(ring(8000), within=Within(1e-9)))
    world.run(30)
    status = log.status()
    assert (status.saved_step, status.held_up, status.units["u1"].step_cost_s) == (1, None, None)
    assert status.expected_steps_per_s > 1 and "its scouts are at step" in status.notes[0]
    Late.is_late = True
    world.run(10)
    assert "it waits for the scouts of u1 (birch), after step" in log.status().held_up


def test_a_run_waits_for_withdrawn_scouts_and_takes_no_step_without():
    class Withdrawn(toys.ToyGroup):
        reason = None

        @property
        def scouts_off(self):
            return self.reason if self.spec.units[0].name == "u1" else None

        def scouted(self):
            return Answer() if self.scouts_off else super().scouted()

    log = (world := world_of(Withdrawn)).submit(scenario := ring())
    world.until(lambda: log.last(Kind.ACCEPTED))
    Withdrawn.reason = "not switched on"
    world.run(60)
    status = log.status()
    assert (status.state, status.waiting_for, status.computed_step) == ("stalled", ["birch"], SPAN)
    assert "It waits for scouts of birch: not switched on." in status.notes
    Withdrawn.reason = None
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_group_leaves_a_host_that_gives_it_no_scouts():
    log = (world := world_of()).submit(scenario := ring())
    world.until(lambda: log.last(Kind.ACCEPTED))
    world.hosts[first := log.status().units["u1"].host].agent.meter.limit_scouts(0)
    assert finished(world, log) == banded.rows_of(scenario)
    assert log.status().units["u1"].host != first and not log.status().recoveries


def test_a_run_says_so_while_its_scouts_keep_being_lost():
    class Lost(toys.ToyGroup):
        are_lost = True

        def scouted(self):
            return (
                Answer(failed="lost") if self.are_lost and self.spec.units[0].name == "u1" else self._answer
            )

    log = (world := world_of(Lost)).submit(scenario := ring())
    world.run(1000)
    assert (log.status().state, log.status().waiting_for) == ("stalled", ["birch"])
    assert log.status().notes[0].startswith("It waits for scouts of birch: they keep being lost")
    assert len(log.status().moves) < 10
    Lost.are_lost = False
    assert finished(world, log) == banded.rows_of(scenario)


def stopping_at(step, times=10**9, **ending):
    """The scouts of u1 get no further than the step before, so many times."""

    class Stopping(toys.ToyGroup):
        left = times

        def begin_scouting(self, window):
            assert window.patience_s == 3  # the owner's hang limit
            count = step - 1 - self.step
            stops = Stopping.left and self.spec.units[0].name == "u1" and count < window.count
            Stopping.left -= bool(stops)
            super().begin_scouting(window._replace(count=count) if stops else window)
            if stops and not self._answer.failed:
                self._answer = self._answer._replace(failed=ending["failed"], steps=0, cpu_s=0.0)
                self.scouts_off = ending.get("off")

    return Stopping


def test_one_hang_of_a_scout_changes_nothing():
    log = (world := world_of(stopping_at(333, times=1, failed="hung"))).submit(scenario := ring())
    assert finished(world, log) == banded.rows_of(scenario)


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("step", [2, SPAN + 1, 1400])
def test_a_hang_that_repeats_fails_the_run_with_the_rows_that_it_would_have_had(step, takeover):
    scenario = replace(ring(1500), within=Within(1e-5, 0.1, SPAN if step < 1400 else 2000))
    log = (world := world_of(stopping_at(step, failed="hung"))).submit(scenario)
    if takeover:
        world.until(lambda: (last := log.last(Kind.ACCEPTED)) and b"hung" in last[1])
        world.fail_over()
    world.finish()
    assert f'"u1" (birch/toy) hung, and did so again in a new scout, at step {step},' in log.status().error
    assert max(step - 700, 2) <= len(log.rows()) <= step
    assert log.rows() == banded.rows_of(scenario)[: len(log.rows())]


def test_a_model_that_no_scout_may_be_fails_the_run_once_a_second_copy_has_shown_that():
    log = (world := world_of(stopping_at(SPAN + 9, failed="lost", off="a model uses files"))).submit(ring())
    world.finish()
    assert f'"u1" (birch/toy) can have no scout near step {SPAN + 9}, as a model uses' in log.status().error
    assert log.rows() == banded.rows_of(ring())[: SPAN + 1] and log.status().moves


def test_a_host_that_allows_scouts_a_share_of_each_window_changes_no_bit():
    log = (world := world_of()).submit(scenario := ring())
    world.hosts["ash-1"].agent.meter.scout_share = world.hosts["ash-2"].agent.meter.scout_share = 0.5
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_model_that_fails_on_wild_guesses_only_cuts_windows():
    class Counting(toys.ToyGroup):
        failures = 0

        def scouted(self):
            Counting.failures += self._answer.failed
            return self._answer

    log = (world := world_of(Counting)).submit(scenario := ring(1500, gain=40))
    assert finished(world, log) == banded.rows_of(scenario)
    assert Counting.failures


@pytest.mark.parametrize("step", [1, 2, SPAN, SPAN + 1, 333])
@pytest.mark.parametrize("how", ["error_at", "crash_at"])
def test_a_failure_ends_the_run_at_its_step(step, how):
    log = (world := world_of()).submit(scenario := ring(**{how: step}))
    world.finish()
    assert '"u2"' in log.status().error and f"step {step}" in log.status().error
    assert log.rows() == banded.rows_of(scenario)[:step]


def test_a_new_master_finds_a_span_that_failed_in_its_first_step():
    log = (world := world_of()).submit(scenario := ring(error_at=SPAN + 1))
    world.until(lambda: log.status().saved_step == SPAN)
    while world.masters._runs[log.job.id].exact.groups[0].real <= SPAN:
        world.run(0.01)
    world.fail_over()
    world.finish()
    assert f"step {SPAN + 1}" in log.status().error and log.rows() == banded.rows_of(scenario)[: SPAN + 1]


class Wrong(toys.ToyGroup):
    """Its scouts, while they are `wrong`, give one row that its real units do not."""

    wrong = 0

    def advance(self, inputs, count, budget_s, what="step"):
        if what == "scout" and self.wrong and self.step == SPAN and self.spec.units[0].name == "u1":
            self.toys[0].y *= 0.9
        return super().advance(inputs, count, budget_s, what)


def test_a_span_whose_scout_was_wrong_is_taken_back_whole(monkeypatch):
    monkeypatch.setattr(Wrong, "wrong", True)
    log = (world := world_of(Wrong)).submit(scenario := ring())
    world.until(lambda: (last := log.last(Kind.ACCEPTED)) and last[0] == 2 * SPAN)
    Wrong.wrong = False
    assert finished(world, log) == banded.rows_of(scenario)
    assert saved_places(log).attempt == 1


def test_a_run_whose_scouts_stay_wrong_fails_with_only_right_rows(monkeypatch):
    monkeypatch.setattr(Wrong, "wrong", True)
    log = (world := world_of(Wrong)).submit(scenario := ring())
    world.finish()
    assert '"u1" (birch/toy) does not repeat itself, or what its scouts did' in log.status().error
    assert log.rows() == banded.rows_of(scenario)[: len(log.rows())] and len(log.rows()) <= SPAN + 1


@pytest.mark.parametrize("seed", range(4))
def test_a_host_whose_scout_was_wrong_is_named_and_not_asked_again(seed):
    log = (world := world_of(seed=seed)).submit(scenario := ring())
    world.until(lambda: log.status().saved_step > 0)
    host = world.hosts[name := log.status().units["u1"].host]

    class Faulty(Wrong):
        wrong = True

    host.make_group = lambda spec: Faulty(spec, host.files, world.flaw)
    for hosted in host.agent.copies.values():
        hosted._worker.stepper.group.__class__ = Faulty
    assert finished(world, log) == banded.rows_of(scenario)
    (note,) = (note for note in log.status().notes if "begun again" in note)
    assert note.startswith(f"u1: a scout on {name} was contradicted after step {SPAN},")


def test_a_wrong_scout_that_goes_unseen_changes_only_which_values_in_the_bands_are_taken():
    class Skewed(toys.ToyGroup):
        """One answer's last row is wrong."""

        def scouted(self):
            answer, Skewed.countdown = self._answer, Skewed.countdown - 1
            wrong = answer._replace(signals=answer.signals[:-8] + struct.pack("<d", 0.5))
            return wrong if Skewed.countdown == 0 and answer.signals else answer

    scenario, results = replace(ring(400), within=Within(1e-5, 0.1)), []
    for Skewed.countdown in range(1, 20, 3):
        log = (world := world_of(Skewed)).submit(scenario)
        results.append(rows := finished(world, log))
        saved = b"".join(blocks.unpack(data).rows for kind, _, data in log.records if kind == Kind.ROWS)
        taken = np.frombuffer(saved, "i8").reshape(len(rows), -1)[:, -3:]
        given = {(f"u{n}.p", k): int(taken[k, n]) for n in range(3) for k in range(2, len(rows))}
        assert rows == toys.lockstep(scenario, given) and banded.outside_bands(scenario, given, rows) == []
    assert any(rows != banded.rows_of(scenario) for rows in results)  # as the guarantees warn


def test_no_row_of_a_span_is_saved_before_all_have_been_computed_twice():
    log = (world := world_of()).submit(ring())
    for host in world.hosts.values():
        host.slice_s = 0.7
    seen = set()
    world.until(lambda: seen.add(log.status().saved_step) or log.last(Kind.END))
    assert SPAN in seen and seen <= {-1, 0, 1, SPAN, 2 * SPAN, 3 * SPAN, 700}


def test_an_input_outside_its_band_reaches_no_real_unit(monkeypatch):
    accepted = Relaxation._accepted

    def too_far(relaxation, failing):
        span = accepted(relaxation, failing)
        span.inputs.view(float)[100, 1] += 0.02
        return span

    monkeypatch.setattr(Relaxation, "_accepted", too_far)
    world = world_of()
    world.masters.on_bug = (bugs := []).append
    log = world.submit(ring())
    world.finish()
    assert log.status().state == "failed" and "u1 lies outside its band" in str(bugs[0])
    assert not log.last(Kind.ACCEPTED) and len(log.rows()) <= 2


def with_a_feeder_and_a_reader():
    scenario = ring(suppliers=["ash", "ash", "birch"])
    units = {"reader": scenario.units["u0"], **scenario.units, "feeder": scenario.units["u1"]}
    wires = Wire("feeder.y", "u1.q"), Wire("u0.y", "reader.p"), Wire("u0.x", "u2.a", 17)
    return replace(scenario, units=units, connections=scenario.connections + wires)


def test_only_floats_within_a_loop_get_bands_and_no_measured_cost_changes_the_plan():
    scenario = with_a_feeder_and_a_reader()
    plan, dear = (resolve_all([scenario], offers(), {"ash/toy": cost_s})[0] for cost_s in (0.0, 1.0))
    assert plan == dear == resolve_all([pinned(plan)], offers())[0]
    groups = [(group.stage, *(unit.name for unit in group.spec.units)) for group in plan.groups]
    assert groups[:4] == [(0, "feeder"), (0, "u0"), (0, "u1"), (0, "u2")] and groups[4][0] > 0
    assert [plan.groups[group].sources[cell].producer for group, cell in plan.coupled.banded] == [3, 1, 2]
    log = (world := world_of()).submit(scenario)
    assert finished(world, log) == banded.rows_of(scenario)


def test_a_loop_of_one_supplier_stays_exact():
    assert resolve_all([ring(suppliers=["ash"] * 2)], offers())[0].coupled is None


@pytest.mark.parametrize(
    ("within", "scouts", "words"),
    [
        (Within(1e-5), False, r"coupling: it needs scouts .* none of u1 \(birch\)"),
        (Within(0.0), True, "within: must be at least"),
        (Within(1e-5, float("nan")), True, "within_change: must be a finite number"),
        (Within(1e-5, version=0), True, "and not 0"),
    ],
)
def test_what_cannot_be_coupled_is_refused(within, scouts, words):
    with pytest.raises(Refused, match=words):
        resolve_all([replace(ring(), within=within)], offers(scouts))


def test_a_file_or_an_overlay_asks_for_it_and_nothing_else_does(tmp_path):
    (plain := tmp_path / "a.toml").write_text(text := 'step = 1\nstop = 1\nunits.a.model = "a/b"\n')
    (coupled := tmp_path / "b.toml").write_text(f"{text}[coupling]\nwithin = 1e-5\nwithin_change = 0.1")
    assert [each.within for each in load_all([plain, coupled])] == [None, Within(1e-5, 0.1)]
    changed = load_all([plain, coupled], ["coupling.within=1e-6"])
    assert [each.within for each in changed] == [Within(1e-6), Within(1e-6, 0.1)]
    assert load_all([coupled], ["remove=coupling"])[0].within is None
    with pytest.raises(Refused, match='coupling: the key "within" is missing'):
        load_all([plain], ["coupling.within_change=0.1"])
    with pytest.raises(Refused, match='did you mean "within_change"'):
        load_all([coupled], ["coupling.within_chance=0.1"])


def test_chatter_does_not_widen_a_band(monkeypatch):
    """Its RMS change is 0.4, so the contract would allow an input to be 0.04 away."""
    step = toys.Toy._step_smoothly

    def chattering(toy, k):
        step(toy, k)
        toy.y = toy.y / 2 + 0.3 * (-1) ** k

    monkeypatch.setattr(toys.Toy, "_step_smoothly", chattering)
    scenario = replace(ring(3000), within=Within(1e-5, 0.1))
    rows = toys.lockstep(scenario, given := banded.accepted(scenario))
    misses = [toys.as_float(given["u1.p", k]) - toys.as_float(rows[k - 1]["u0.y"]) for k in range(600, 3000)]
    assert 0 < max(map(abs, misses)) < 0.001


def rounds_of(scenario, monkeypatch):
    """For each: how many steps each group was asked to take in it."""
    rounds, ask = [], Relaxation._ask

    def noting(relaxation, changed):
        earlier = set(relaxation.asked)
        ask(relaxation, changed)
        new = {group: each for group, each in relaxation.asked.items() if group not in earlier}
        rounds.append({group: each.end_step + 1 - each.changed_step for group, each in new.items()})

    monkeypatch.setattr(Relaxation, "_ask", noting)
    banded.accepted(scenario)
    return rounds


def test_a_large_model_sits_most_rounds_out(monkeypatch):
    rounds = rounds_of(replace(ring(2000), within=Within(1e-5, 0.1)), monkeypatch)
    asked = [sum(group in each for each in rounds) / len(rounds) for group in range(3)]
    assert banded.plan_of(ring()).coupled.costly == (2,) and asked[2] < 0.4 < 0.7 < min(asked[:2])


def test_a_rolling_counter_is_foretold(monkeypatch):
    def counting(toy, k):
        toy.x, toy.y = k // 10 % 15, 1.0

    monkeypatch.setattr(toys.Toy, "step", counting)
    scenario = replace(ring(3000, SUPPLIERS[:2]), within=Within(1e-5))
    scenario = replace(scenario, connections=(*scenario.connections, Wire("u0.x", "u1.b")))
    assert sum(each.get(1, 0) for each in rounds_of(scenario, monkeypatch)) < 1.3 * 3000


def test_accepted_inputs_end_in_zeros_unless_their_signal_stands_still(monkeypatch):
    step = toys.Toy._step_smoothly

    def first_stands_still(toy, k):
        step(toy, k)
        toy.y = toy.y if toy.parameters["x0"] else 0.3

    monkeypatch.setattr(toys.Toy, "_step_smoothly", first_stands_still)
    given = banded.accepted(ring(1000))
    assert {toys.as_float(given["u1.p", k]) for k in range(700, 1000)} == {0.3}
    assert all(given["u2.p", k] % 2**16 == 0 for k in range(700, 1000))
