"""The native loop: values, connections, failures and the units' privacy."""

import math
import os
import struct

import pytest
from msgspec.structs import replace
from support.fmi import floats, lag, pack, started, take, unit
from support.fmus import ECHO_TYPES

from convoy.errors import Refused
from convoy.fmi.run import progress
from convoy.fmi.run.group import ModelError
from convoy.scenario.model.plan import Feed

INPUTS = [math.cos(step) for step in range(40)]
both_versions = pytest.mark.parametrize("version", [2, 3])


def text(value: bytes) -> bytes:
    return struct.pack("<Q256s", len(value), value)


def signed(value: int) -> tuple[int, bytes]:
    return value, struct.pack("<q", value)


VALUES = {
    "Float64": (-5e-324, struct.pack("<d", -5e-324)),
    "Float32": (-0.1, struct.pack("<f4x", -0.1)),
    "Int8": signed(-128),
    "Int16": signed(-32768),
    "Int32": signed(-(2**31)),
    "Int64": signed(-(2**63) + 1),
    "UInt8": signed(255),
    "UInt16": signed(65535),
    "UInt32": signed(2**32 - 1),
    "UInt64": (2**64 - 1, b"\xff" * 8),
    "Boolean": (True, struct.pack("<q", 1)),
    "Enumeration": signed(-7),
    "String": ("é" * 128, text("é".encode() * 128)),
    "Binary": (b"\0\1\0", text(b"\0\1\0")),
    "Matrix": ([1.0, 2.0, 3.0, 4.0, 5.0, 6.0], pack(range(1, 7))),
    "Names": (["", "%s"], text(b"") + text(b"%s")),
}


def echo(bench, version, kinds, model=None, kept=True, **parameters):
    model = model or bench.model("echo", version)
    cells = {variable.name: variable.cells for variable in model.inputs}
    feeds, cell = [], 0
    for kind in kinds:
        feeds.append(Feed(f"{kind}_in", cell))
        cell += cells[f"{kind}_in"]
    outputs = [f"{kind}_out" for kind in kinds if kept]
    return bench.group(unit(model, feeds=feeds, outputs=outputs, **parameters), input_cells=cell)


@both_versions
def test_every_type_keeps_its_bits_as_parameter_input_and_output(bench, version):
    kinds = ECHO_TYPES[version]
    row = b"".join(VALUES[kind][1] for kind in kinds)
    group = echo(bench, version, kinds, **{f"{kind}_start": VALUES[kind][0] for kind in kinds})
    assert group.read() == (row, True)
    assert group.start() == row
    rows = bytes(len(row)) + row + bytes(len(row))
    assert group.advance(rows, 3, math.inf) == (3, rows)
    group.close()


@both_versions
def test_a_lag_gets_the_times_of_the_contract(bench, version):
    group = bench.lag("plain", version, gain=3.0)
    assert take(group, INPUTS[:7]) + take(group, INPUTS[7:]) == lag(INPUTS, 3.0)
    assert group.step == len(INPUTS)


@pytest.mark.parametrize(
    ("delay", "sample"), [(1, 1), (2, 1), (1, 3), (5, 3), (3, 7), (6, 3), (100, 1), (2, 100)]
)
def test_an_inside_connection_is_delayed_and_sampled(bench, delay, sample):
    group = bench.group(
        unit(bench.model("plain"), y0=2.0),
        unit(bench.model("echo"), "b", [Feed("Float64_in", 0, True, delay, sample)], ["Float64_out"]),
    )
    group.read()
    rows = floats(group.start()) + take(group, INPUTS)
    source, echoed = rows[::2], rows[3::2]
    assert echoed == [source[max(k - delay, 0) // sample * sample] for k in range(1, len(INPUTS) + 1)]


def test_a_conversion_is_rounded_twice(bench):
    x = 1 + 2**-30
    feed = Feed("Float64_in", 0, conversion=(x, -1.0))
    group = started(bench.group(unit(bench.model("echo"), feeds=[feed], outputs=["Float64_out"])))
    assert take(group, [x]) == [2**-29]  # a fused multiply-add would keep another 2**-60


def test_a_float32_is_converted_as_a_float32(bench):
    feed = Feed("Float32_in", 0, conversion=(1.8, 32.0))
    group = started(bench.group(unit(bench.model("echo", 3), feeds=[feed], outputs=["Float32_out"])))
    assert group.advance(struct.pack("<f4x", 100), 1, 1) == (1, struct.pack("<f4x", 212))


def test_a_reading_differs_even_in_an_output_that_is_not_kept(bench):
    model = bench.model("feedthrough")
    group = bench.group(unit(model), unit(model, "b", [Feed("u", 0, inside=True)], outputs=[]))
    readings = [group.read()]
    for _ in range(3):
        group.set(pack([4.0]))
        readings.append(group.read())
    assert readings == [(pack([0]), True), (pack([4]), True), (pack([4]), True), (pack([4]), False)]


def test_a_spent_budget_still_gives_one_step(bench):
    assert bench.lag("plain").advance(pack(INPUTS), 40, 0) == (1, pack(lag(INPUTS[:1])))


@both_versions
@pytest.mark.parametrize(
    ("quirk", "kind"),
    [
        ("error", "error"),
        ("fatal", "error"),
        ("discard", "discard"),
        ("terminate", "terminate"),
        ("nan", "nan"),
    ],
)
def test_a_failure_names_the_unit_and_the_step(bench, version, quirk, kind):
    group = started(
        bench.group(unit(bench.model("plain")), unit(bench.model(quirk, version), "b", outputs=[], at_step=9))
    )
    assert take(group, INPUTS) == lag(INPUTS[:8])
    assert (group.failure.unit, group.failure.step, group.failure.kind, group.step) == ("b", 9, kind, 8)
    assert take(group, INPUTS) == []
    group.close()


@both_versions
def test_the_models_message_is_formatted_logged_and_kept(bench, version, capfd):
    group = bench.lag("error", version)
    take(group, INPUTS)
    assert "secret_state is out of range (5)" in group.failure.detail
    assert "secret_state is out of range (5)" in capfd.readouterr().err


def test_nan_is_allowed_while_initialising_but_not_in_row_0(bench):
    group = bench.group(unit(bench.model("plain"), y0=math.nan))
    group.read()
    with pytest.raises(ModelError) as caught:
        group.start()
    assert (caught.value.kind, caught.value.step) == ("nan", 0)


def test_a_text_that_does_not_fit_fails_only_if_it_is_kept(bench):
    with pytest.raises(ModelError, match="300 bytes is over the limit of 256"):
        echo(bench, 2, ["String"], String_start="x" * 300).read()
    assert echo(bench, 2, ["String"], kept=False, String_start="x" * 300).read() == (b"", True)


def test_an_input_whose_length_cell_lies_fails(bench):
    group = started(echo(bench, 3, ["Binary"]))
    assert group.advance(struct.pack("<Q256x", 2**63), 1, 1) == (0, b"")
    assert group.failure.kind == "too_long"


@pytest.mark.parametrize("path", [b"data/x", b"..", b"a\\b", b"..\0x"])
def test_a_guarded_input_cannot_name_a_path(bench, path):
    model = replace(bench.model("echo"), guarded_text=("String_in",))
    group = started(echo(bench, 2, ["String"], model))
    assert group.advance(text(b"x..y") + text(path), 2, math.inf) == (1, text(b"x..y"))
    assert group.failure.kind == "path"


def test_a_model_with_a_clock_gets_event_mode(bench):
    rows, plain = take(bench.lag("events"), INPUTS), lag(INPUTS)
    assert rows[:5] == plain[:5]
    assert rows[5] == pytest.approx(plain[5] + 0.01)


def test_a_model_that_returns_early_is_given_the_rest_of_its_step(bench):
    group = started(bench.group(unit(bench.model("early_return"), outputs=["count"], at_step=2)))
    assert group.advance(pack(INPUTS), 3, math.inf) == (3, struct.pack("<3q", 1, 1002, 3))


@pytest.mark.parametrize("quirk", ["resets_at_setup", "fixed_at_setup"])
def test_parameters_hold_whatever_setup_experiment_does_to_them(bench, quirk):
    assert take(bench.lag(quirk, 2, gain=3.0), INPUTS) == lag(INPUTS, 3.0)


def test_a_structural_parameter_is_set_in_configuration_mode(bench):
    group = bench.lag("error", 3, at_step=-1, limit=2.0)
    assert len(take(group, [1.0, 3.0])) == 1


@pytest.mark.parametrize("quirk", ["global_gain", "singleton", "random", "rounds_up"])
def test_each_unit_behaves_as_if_it_had_a_process_to_itself(bench, quirk):
    model, plain = bench.model(quirk), bench.model("plain")
    alone = []
    for gain in (2.0, 3.0):
        group = bench.lag(quirk, gain=gain)
        alone.append(take(group, INPUTS))
        group.close()
    group = started(bench.group(unit(model, gain=2.0), unit(model, "b", gain=3.0), unit(plain, "c")))
    rows = take(group, INPUTS)
    group.close()
    assert [rows[0::3], rows[1::3], rows[2::3]] == [*alone, lag(INPUTS)]
    assert (alone[0] == lag(INPUTS, 2.0)) == (quirk in ("global_gain", "singleton"))  # it kept its own modes


def test_a_python_model_runs_in_this_interpreter(bench):
    model = bench.model("python")
    group = started(bench.group(unit(model, gain=2.0), unit(model, "b", gain=3.0)))
    rows = take(group, INPUTS)
    group.close()
    assert [rows[0::2], rows[1::2]] == [lag(INPUTS, 2.0), lag(INPUTS, 3.0)]


def test_progress_is_shared_and_scouts_leave_it_alone(bench):
    fd = progress.create()
    assert progress.read(fd) == (-1, 0, 0)
    group = started(bench.group(unit(bench.model("plain")), progress_fd=fd))
    take(group, INPUTS[:3])
    before = progress.read(fd)
    assert group.scout(pack(INPUTS), 40, 30).count == 40
    assert progress.read(fd) == before == (-1, 3, before.calls)
    take(group, INPUTS[:2])
    assert progress.read(fd) == (-1, 5, before.calls + 2)
    os.close(fd)


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"feeds": [Feed("v", 0)]}, 'no input "v"'),
        ({"feeds": [Feed("u", 1)]}, "outside its row"),
        ({"feeds": [Feed("u", -1, inside=True)]}, "outside its row"),
        ({"feeds": [Feed("u", 0), Feed("u", 0)]}, "wired twice"),
        ({"feeds": [Feed("u", 0, True, -1)]}, "out of range"),
        ({"feeds": [Feed("u", 0, True, 2**62)]}, "out of range"),
        ({"feeds": [Feed("u", 0, True, 2**39)]}, "512 MiB"),
        ({"outputs": ["gain"]}, 'no output "gain"'),
        ({"y": 1.0}, 'no parameter "y"'),
        ({"at_step": 2**31}, "does not fit"),
        ({"gain": "1"}, "does not fit"),
        ({"path": 7}, "does not fit"),
    ],
)
def test_a_spec_that_does_not_fit_its_model_is_refused(bench, changes, words):
    with pytest.raises(Refused, match=words):
        bench.group(unit(bench.model("plain"), **changes))


def test_calls_out_of_order_are_errors_and_harm_nothing(bench):
    group = bench.group(unit(bench.model("plain")))
    with pytest.raises(RuntimeError):
        take(group, [1.0])
    started(group)
    with pytest.raises(RuntimeError):
        group.read()
    with pytest.raises(ValueError, match="fewer input rows"):
        group.advance(pack([1.0]), 2, 1)
    assert take(group, INPUTS) == lag(INPUTS)
    group.close()
    group.close()
    with pytest.raises(RuntimeError):
        take(group, [1.0])


@pytest.mark.parametrize(("kind", "code"), [("Float64", "<d"), ("Float32", "<f4x")])
def test_a_connection_inside_a_group_is_converted_and_then_rounded(bench, kind, code):
    model, output = bench.model("echo", 3), [f"{kind}_out"]
    rounded = Feed(f"{kind}_in", 0, inside=True, conversion=(3.0, 0.0), resolution=0.1)
    group = started(
        bench.group(unit(model, "a", [Feed(f"{kind}_in", 0)], output), unit(model, "b", [rounded], output))
    )
    sent = struct.pack(code, 0.123)
    assert group.advance(sent * 2, 2, 1)[1][16:] == sent + struct.pack(code, 4 * 0.1)
