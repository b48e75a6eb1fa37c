"""The exact core alone, with no host, copy or clock: blocks in any order and size, and wrong ones."""

import ast
import gc
import struct
from pathlib import Path
from random import Random

import pytest
from support import toys

import convoy.master
from convoy.fmi.run.scout_process import Window
from convoy.master.copies.table import ACTIONS, Action, Event, Role
from convoy.master.exact.marks import TWIN
from convoy.master.exact.proof import Proof, Trial
from convoy.master.exact.run import Diverged, ExactRun, Failure, Inconsistent
from convoy.master.exact.sheet import Past
from convoy.scenario.resolve.resolver import resolve
from convoy.wire._native import digest
from convoy.wire.formats.trails import went_on

SUPPLIERS = ["ash", "birch", "cedar"]


class Bench:
    """An exact run beside toy groups that are past row 0."""

    def __init__(self, scenario):
        self.plan = plan = resolve(scenario, [toys.interface(name) for name in SUPPLIERS])
        self.truth = toys.lockstep(scenario)
        self.exact = exact = ExactRun(plan, None, -1, -1)
        self.toys = [toys.ToyGroup(group.spec, {}) for group in plan.groups]
        for round_ in range(toys.most_rounds(scenario) + 1):
            readings = [toy.read() for toy in self.toys]
            for marks, (row, _) in zip(exact.groups, readings, strict=True):
                exact.take_first_row(marks, row)
            if round_ == toys.most_rounds(scenario) or not any(changed for _, changed in readings):
                break
            for index, toy in enumerate(self.toys):
                toy.set(exact.sheet.inputs(index, 0, 1))

    def step(self, marks, count, claim=digest):
        first = marks.real + 1
        inputs = self.exact.sheet.inputs(marks.index, first, count)
        _, rows = self.toys[marks.index].advance(inputs, count, 1e3)
        self.exact.take(marks, count, rows, claim(first, count, inputs))
        self.exact.check(marks)
        self.exact.validate()

    def lockstep(self, steps):
        for _ in range(steps):
            for marks in self.exact.groups:
                self.step(marks, 1)

    def row(self, step):
        data = b"".join(rows.get(step, 1) for rows in self.exact.sheet.rows)
        cells = struct.unpack(f"<{self.plan.row_cells}q", data)
        return {column.name: cells[column.cell] for column in self.plan.columns}


@pytest.mark.parametrize("seed", range(40))
def test_released_rows_are_locksteps_whatever_the_blocks_and_the_guesses(seed):
    random = Random(seed)
    bench = Bench(toys.random_scenario(random, SUPPLIERS, 60))
    exact = bench.exact
    proofs = {stage: Proof(stage.groups, exact.sheet) for stage in exact.stages}
    while exact.storable_step() < 60:
        marks = random.choice(exact.groups)
        proof, room = proofs[marks.stage], min(marks.limit(), 60) - marks.real
        if room > 0 and random.random() < 0.5:
            bench.step(marks, random.randint(1, room))
            proof.note_rows(marks)
        elif marks.inner and (room := min(marks.outer_limit, 60) - marks.real) > 0:
            first, count = marks.real + 1, random.randint(1, room)
            guess = exact.sheet.inputs(marks.index, first, count)
            (toy := bench.toys[marks.index]).begin_scouting(Window(guess, count, 1.0, marks.signal_cells))
            proof.take(marks, Trial(first, count, memoryview(guess)), toy.scouted().signals)
        proof.extend()
        exact.check(marks)
        exact.validate()
    assert [bench.row(step) for step in range(61)] == bench.truth


def ring():
    bench = Bench(toys.ring(SUPPLIERS, 10))
    return bench, bench.exact, bench.exact.groups[0]


def test_a_row_from_other_inputs_is_never_released():
    bench, exact, first = ring()
    bench.lockstep(3)
    with pytest.raises(Inconsistent):
        bench.step(first, 1, claim=lambda step, count, inputs: digest(step, count, inputs[::-1]))
    assert exact.storable_step() == 3
    exact.rewind(first.stage)
    exact.validate()
    assert first.real == 3


def test_a_real_row_must_equal_the_proven_one():
    bench, exact, first = ring()
    proof, inputs = Proof(exact.groups, exact.sheet), exact.sheet.inputs(0, 1, 1)
    proof.take(first, Trial(1, 1, memoryview(inputs)), bytes(8 * first.group.spec.output_cells))
    proof.extend()
    with pytest.raises(Inconsistent):
        bench.step(first, 1)


def test_a_replay_is_told_its_first_wrong_cell():
    bench, exact, first = ring()
    bench.lockstep(5)
    block = bytearray(exact.sheet.rows[0].get(2, 3))
    exact.compare(first, 2, 4, bytes(block), Past(bench.plan, None))
    block[-1] ^= 1
    with pytest.raises(Diverged) as error:
        exact.compare(first, 2, 4, bytes(block), Past(bench.plan, None))
    assert (error.value.step, error.value.cell) == (4, first.group.spec.output_cells - 1)


def give(exact, line, step, host=None, first=1, past=()):
    for marks in exact.groups:
        exact.note_given(marks, line, (went_on(past, first - 1, host or f"host{line}"), step))


def test_a_line_has_one_vote_and_a_twins_lets_no_run_finish():
    bench, exact, first = ring()
    bench.lockstep(10)
    give(exact, 0, 10)
    give(exact, 0, 10)
    assert exact.agreed_step == -1
    give(exact, 1, 4)
    assert exact.agreed_step == 4
    give(exact, TWIN, 10)
    assert (exact.agreed_step, exact.outcome(10)) == (10, None)
    exact.discount_twin(first)
    assert exact.agreed_step == 4
    give(exact, 2, 10)
    assert (exact.agreed_step, exact.outcome(10)) == (10, "finished")


def test_a_host_has_one_vote_unless_it_is_the_only_one_and_only_for_so_long():
    bench, exact, _ = ring()
    bench.lockstep(10)
    give(exact, 0, 10, "a")
    give(exact, 1, 10, "a")
    for only, agreed_step in (None, -1), ("a", 10), ("b", -1), (None, -1):
        for marks in exact.groups:
            exact.note_only_host(marks, only)
        assert exact.agreed_step == agreed_step
    give(exact, 1, 10, "b", first=6, past=(("a", 0),))  # from a snapshot
    assert exact.agreed_step == -1
    give(exact, 2, 5, "c")
    assert exact.agreed_step == 5
    give(exact, 2, 10, "b", first=6, past=(("c", 0),))
    assert (exact.agreed_step, exact.outcome(10)) == (10, "finished")


@pytest.mark.parametrize(("first", "agreed_step"), [(3, 2), (5, 4), (6, 10)])
def test_two_copies_count_only_up_to_a_step_that_one_host_took_in_both(first, agreed_step):  # bug 4820
    bench, exact, _ = ring()
    bench.lockstep(10)
    give(exact, 0, 10, "c", first=6, past=(("a", 0),))
    give(exact, 1, 10, "a", first=first, past=(("b", 0),))
    assert exact.agreed_step == agreed_step


def test_a_failure_stands_only_once_the_rows_that_it_read_are_agreed_and_the_earliest_counts():
    bench, exact, first = ring()
    bench.lockstep(6)
    bench.step(first, 1)
    give(exact, 0, 6)
    give(exact, 1, 6)
    exact.note_given(first, 0, ((("host0", 0),), 7))
    exact.fail(Failure(7, 1, "an error, perhaps from wrong inputs"))
    assert exact.outcome(6) is None
    exact.note_given(first, 1, ((("host1", 0),), 7))
    assert exact.outcome(6).step == 7
    exact.fail(Failure(3, 0, "it does not repeat itself"))
    assert exact.outcome(2).sentence == "it does not repeat itself"


def test_only_the_exact_core_changes_a_mark():
    root, marks = (
        Path(convoy.master.__file__).parent,
        {"checked", "real", "proven", "agreed", "repeated", "given", "released"},
    )
    marks |= {"outer_limit", "end_step"}
    gc.collect()  # not inside `ast.parse`: bug 2922
    assert [
        f"{path.name}:{node.lineno}"
        for path in root.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store) and node.attr in marks
        if path.parent.name != "exact"
    ] == []


def test_every_role_has_an_action_for_every_event_and_only_other_rows_let_a_move_end_a_run():
    assert set(ACTIONS) == {(role, event) for role in Role for event in Event}
    harmless = {Action.DROP, Action.SHUN, Action.TAKE_OVER}
    other_rows = {Event.DIFFERED, Event.CONTRADICTED}
    assert {ACTIONS[Role.MOVING, event] for event in set(Event) - other_rows} <= harmless
    assert all(ACTIONS[Role.MOVING, event] == ACTIONS[Role.WORKING, event] for event in other_rows)
