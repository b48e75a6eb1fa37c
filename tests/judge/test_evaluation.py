"""The judge against plain loops over every row."""

import itertools
import math

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.client import encode, plan_of, variable

from convoy.errors import Unavailable
from convoy.judge import evaluation
from convoy.judge.notes import Notes, NoteStore
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.wire.formats.blocks import pack, unpack
from convoy.wire.messages.verdicts import Case

X = variable("x")


class Run:
    """Saved rows, and the notes on them. Notes pass through their file format between evaluations."""

    def __init__(self, outputs, rows, block_rows=3):
        self.plan = plan_of(outputs, len(rows) - 1)
        self.rows = [b"".join(map(encode, outputs, row)) for row in rows]
        self.block_rows, self.notes, self.rows_read = block_rows, Notes(), 0

    def blocks(self, step, only):
        for first in range(step // self.block_rows * self.block_rows, len(self.rows), self.block_rows):
            some = self.rows[first : first + self.block_rows]
            self.rows_read += len(some)
            self.cells_read = only
            data = pack(first, len(some), self.plan.row_cells, b"".join(some))
            yield first, len(some), unpack(data, only).rows

    def judge(self, checks=(), figures=(), last_step=None, plots=False):
        rules = Rules(*({f"n{n}": rule for n, rule in enumerate(some)} for some in (checks, figures)))
        case = Case("b-1", self.plan.steps if last_step is None else last_step, rules, plots)
        self.notes = msgspec.msgpack.decode(msgspec.msgpack.encode(self.notes), type=Notes)
        return evaluation.judge(case, self.plan, self.blocks, self.notes)


@pytest.fixture(autouse=True, scope="module")
def short_chunks():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(evaluation, "CHUNK_ROWS", 4)
        patch.setattr(evaluation, "_PLOT_POINTS", 5)
        yield


@st.composite
def evaluations(draw):
    """A signal with long stays, and a few questions about it, each on some of its rows."""
    stays = draw(st.lists(st.tuples(st.integers(-4, 4), st.integers(1, 7)), min_size=2, max_size=10))
    values = [value for value, rows in stays for _ in range(rows)]
    steps, questions = st.integers(0, len(values) - 1), []
    for _ in range(draw(st.integers(1, 4))):
        first, last = draw(
            st.just((0, len(values) - 1)) | st.lists(steps, min_size=2, max_size=2).map(sorted)
        )
        low, high = draw(st.sampled_from([(None, 2), (-1.5, None), (-3, 1), (0, 0)]))
        allowed = draw(st.integers(0, min(last - first, 6)))
        questions.append((first, last, low, high, allowed, draw(st.just(len(values) - 1) | steps)))
    return values, questions


@settings(max_examples=400, derandomize=True, deadline=None)
@given(evaluations(), st.sampled_from(["Float64", "Float32", "Int16"]), st.integers(1, 9))
def test_any_series_of_questions_gets_the_answers_of_a_plain_loop(drawn, kind, block_rows):
    values, questions = drawn
    run = Run([variable("other"), variable("x", kind)], [[0.0, value] for value in values], block_rows)
    for first, last, low, high, allowed, last_step in questions:
        span = {"signal": "u.x", "start": first * 0.1, "stop": last * 0.1}
        takes = ("min", "max", "final", "mean", "rms", "integral")
        figures = [*(Figure(take=take, **span) for take in takes), Figure(take="crossing", above=1, **span)]
        check = Check(min=low, max=high, longer_than=allowed * 0.1, **span)
        found = run.judge([check], figures, last_step, plots=True)

        seen = dict(list(enumerate(values))[first : min(last, last_step) + 1])

        def excess(value, low=low, high=high):
            return max(-math.inf if high is None else value - high, -math.inf if low is None else low - value)

        stays = (list(g) for out, g in itertools.groupby(seen, lambda k: excess(values[k]) > 0) if out)
        first_step = next((stay[0] for stay in stays if len(stay) > allowed), None)
        (result,) = found.checks
        assert (result.passed, result.first_step) == (first_step is None, first_step)
        if not seen:
            assert [result.worst, *(each.value for each in found.figures)] == [None] * 8
            continue
        xs = list(seen.values())
        assert excess(result.worst) == max(map(excess, xs)) and seen[result.worst_step] == result.worst
        assert [each.value for each in found.figures] == pytest.approx(
            [
                *(min(xs), max(xs), xs[-1], sum(xs) / len(xs), math.sqrt(sum(x * x for x in xs) / len(xs))),
                sum((a + b) / 2 * 0.1 for a, b in itertools.pairwise(xs)),
                next((step * 0.1 for step, x in seen.items() if x > 1), None),
            ]
        )
        assert (result.plot is None) == result.passed
        if result.plot:
            rows, stride = values[: last_step + 1], result.plot.stride
            points = [rows[at : at + stride] for at in range(0, len(rows), stride)]
            assert stride <= 2 * (last_step // evaluation._PLOT_POINTS + 1)
            assert (result.plot.low, result.plot.high) == (list(map(min, points)), list(map(max, points)))


def test_a_sum_has_the_same_bits_however_the_rows_came():
    rows, mean = [[math.sin(k) * 10 ** (k % 9)] for k in range(50)], [Figure(signal="u.x", take="mean")]
    in_pieces = Run([X], rows, block_rows=7)
    for last_step in (2, 8, 9, 30):
        in_pieces.judge(figures=mean, last_step=last_step)
    assert in_pieces.judge(figures=mean) == Run([X], rows, block_rows=50).judge(figures=mean)


def test_a_new_limit_on_another_signal_reads_only_the_chunk_where_it_breaks():
    run = Run([X, variable("y")], [[0.0, float(k)] for k in range(100)], block_rows=4)
    run.judge([Check(signal="u.x", max=1)])
    run.rows_read = 0
    assert run.judge([Check(signal="u.y", max=200)]).checks[0].worst == 99 and run.rows_read == 0
    assert run.judge([Check(signal="u.y", max=41.5)]).checks[0].first_step == 42 and run.rows_read == 4


def test_after_a_survey_a_first_check_reads_no_rows():
    run = Run([X, variable("y")], [[0.0, float(k)] for k in range(99)], block_rows=4)
    for _ in range(2):
        evaluation.judge(Case("b-1", 98, survey=True), run.plan, run.blocks, run.notes)
    found = run.judge([Check(signal="u.y", max=200)], [Figure(signal="u.y", take="mean")])
    assert (found.checks[0].worst, found.figures[0].value, run.rows_read) == (98, 49, 99)


def test_a_new_difference_decodes_only_its_two_signals():
    run = Run([variable(name) for name in "wxyz"], [[1.0, 3.0 * k, 2.0, float(k)] for k in range(21)])
    run.judge([Check(signal="u.w", max=1)])
    (found,) = run.judge([Check(signal="u.z", minus="u.x", min=-9)]).checks
    assert (found.worst, found.first_step, run.cells_read) == (-40, 5, [1, 3])
    run.rows_read = 0
    assert run.judge([Check(signal="u.y", max=5)]).checks[0].worst == 2 and run.rows_read == 0


def test_missing_rows_are_an_error_and_leave_the_notes_right():
    run, checks = Run([X], [[float(k)] for k in range(20)]), [Check(signal="u.x", max=15)]
    whole, run.rows = run.rows, run.rows[:10]
    with pytest.raises(Unavailable):
        run.judge(checks)
    run.rows = whole
    assert run.judge(checks).checks[0].first_step == 16


def test_large_whole_numbers_never_pass_through_a_double():
    big = [variable("a", "Int64"), variable("b", "Int64"), variable("c", "UInt64")]
    run = Run(big, [[2**62, 2**62, 2**64 - 2], [2**62 + 1, 2**62, 2**64 - 1]])
    limits = [("u.a", None, 2**62), ("u.a", None, 2.0**62), ("u.a", "u.b", 0.5), ("u.c", None, 2**64 - 2)]
    found = run.judge([Check(signal=signal, minus=minus, max=high) for signal, minus, high in limits]).checks
    assert [(each.first_step, each.worst) for each in found] == [
        (1, 2**62 + 1), (1, 2**62 + 1), (1, 1.0), (1, 2**64 - 1)
    ]  # fmt: skip


def test_an_array_is_checked_whole_or_by_element():
    run = Run([variable("grid", shape=(2, 2))], [[[0, 0, 0, 0]], [[0, 0, 7, 0]], [[0, -9, 0, 0]]])
    signals = ("u.grid", "u.grid[2,1]", "u.grid[1,2]", "u.grid[2,2]")
    found = run.judge([Check(signal=signal, min=-1, max=1) for signal in signals]).checks
    assert [(each.first_step, each.worst) for each in found] == [(1, -9), (1, 7), (2, -9), (None, 0)]


def test_infinities_break_limits():
    run = Run([X, variable("y")], [[0.0, 0.0], [math.inf, math.inf]])
    found = run.judge([Check(signal="u.x", max=1e308), Check(signal="u.x", minus="u.y", max=1)], plots=True)
    assert [each.first_step for each in found.checks] == [1, 1]


def test_units_are_converted():
    outputs = [variable("t", unit="K"), variable("wanted", unit="degC"), variable("power", unit="kW")]
    run = Run(outputs, [[300.0, 25.0, 36.0], [320.0, 45.0, 36.0]])
    found = run.judge(
        [Check(signal="u.t", max="45 degC"), Check(signal="u.t", minus="u.wanted", max="3.6 degF")],
        [
            Figure(signal="u.t", take="max", unit="degC"),
            Figure(signal="u.t", minus="u.wanted", take="max", unit="degC"),
            Figure(signal="u.power", take="integral"),
            Figure(signal="u.power", take="integral", unit="Wh"),
            Figure(signal="u.t", take="crossing", above="40 degC", unit="ms"),
        ],
    )
    assert [(each.passed, each.max) for each in found.checks] == [(False, 318.15), (True, pytest.approx(2))]
    assert [each.value for each in found.figures] == pytest.approx([46.85, 1.85, 3.6, 1, 100])
    assert [each.unit for each in found.figures] == ["degC", "degC", "kJ", "Wh", "ms"]


def test_a_damaged_or_misplaced_file_counts_as_missing(tmp_path):
    run, store, case = Run([X], [[1.0]] * 9), NoteStore(tmp_path), Case("b-1", 8)
    judgement = run.judge([Check(signal="u.x", max=1)])
    store.save(case, judgement, run.notes)
    assert (store.load(case), store.load(Case("b-1", 7))) == (judgement, run.notes)
    data = (path := tmp_path / "b" / "b-1").read_bytes()
    path.with_name("b-2").write_bytes(data)
    assert store.load(Case("b-2", 8)) == Notes()
    for at in range(len(data)):
        for damaged in (data[:at], data[:at] + bytes([data[at] ^ 4]) + data[at + 1 :]):
            path.write_bytes(damaged)
            assert store.load(case) == Notes()
