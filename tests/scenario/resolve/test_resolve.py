"""What a scenario file may say, and the message for each thing that it may not."""

import msgspec
import pytest
from support.scenario import MODELS, feed, interface, plans, refusal, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model import limits, validation
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import notes, resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

VOLTAGE = ("pack.voltage", "inverter.dc_voltage")
LOOP = wire(*VOLTAGE) + wire("inverter.current", "pack.current")


def test_a_message_names_the_file_the_place_and_the_nearest_name(tmp_path):
    text = vehicle(wire("inverter.current", "pack.current") + wire("pack.votlage", "inverter.dc_voltage"))
    assert refusal(tmp_path, text) == (
        'night.toml: connection 2: pack has no output "votlage"; did you mean "voltage"?'
    )


@pytest.mark.parametrize(
    ("connections", "message"),
    [
        (wire("pakc.T", "inverter.demand"), 'from: unknown unit "pakc"; did you mean "pack"?'),
        (wire("pack.T", "Inverter.demand"), 'to: unknown unit "Inverter"; did you mean "inverter"?'),
        (wire("pack", "inverter.demand"), 'from: must be "UNIT.VARIABLE", not "pack"'),
        (wire("pack.current", "inverter.demand"), '"current" is an input of pack, not an output'),
        (wire("pack.T", "inverter.current"), '"current" is an output of inverter, not an input'),
        (wire("pack.T", "pack.soc0"), '"soc0" is a parameter of pack, not an input'),
        (wire("pack.count", "inverter.demand"), "pack.count is Int64, but inverter.demand is Float64"),
        (wire("pack.strings", "inverter.demand"), "pack.strings is Float64[2], but"),
        (wire("pack.mode", "inverter.mode"), "has items that inverter.mode lacks: limp = 30"),
        (wire("pack.mode", "inverter.state"), "if their numbers mean the same, add factor = 1"),
        (wire("pack.mode", "inverter.gear", "factor = 1"), "pack.mode is Enumeration, but"),
        (wire("pack.mode", "inverter.state", "factor = 2"), "only floating-point values can be converted"),
        (wire(*VOLTAGE) * 2, "2: inverter.dc_voltage is wired twice: connection 1 already feeds it"),
        (wire(*VOLTAGE, "delay_step = 2"), 'unknown key "delay_step"; did you mean "delay_steps"?'),
        (wire(*VOLTAGE, "delay_steps = -1"), "delay_steps: must be at least 0"),
        (wire(*VOLTAGE, "sample_steps = 0x" + "f" * 5000), "sample_steps: must be at least 1"),
        (wire(*VOLTAGE, "delay_steps = 1.5"), "delay_steps: must be a whole number, not 1.5"),
        (wire(*VOLTAGE, "delay_steps = 9_000_000"), "values held back for connection 1"),
        (wire(*VOLTAGE, "factor = nan"), "factor: must be a finite number"),
        (wire(*VOLTAGE, "convert = true\noffset = 1"), "gives both convert = true and offset"),
        (
            wire("pack.T", "inverter.coolant"),
            'is in "K", but inverter.coolant is in "degC"; add convert = true',
        ),
        (wire("pack.T", "inverter.dc_voltage", "convert = true"), "measure different quantities"),
        (wire("pack.T", "inverter.rise", "convert = true"), "one is a difference"),
        (wire("pack.wear", "inverter.speed", "convert = true"), 'nothing defines the unit "wears"'),
        (wire("pack.T", "inverter.demand", "convert = true"), "inverter.demand declares no unit"),
        (wire("pack.count", "inverter.count", "factor = 2"), "only floating-point values can be converted"),
        ('[[connections]]\nfrom = "pack.T"', 'connection 1: the key "to" is missing'),
    ],
    ids=lambda text: text[-40:],
)
def test_a_bad_connection_is_refused(tmp_path, connections, message):
    said = refusal(tmp_path, vehicle(connections))
    assert said.startswith("night.toml: ") and "connection" in said and message in said


@pytest.mark.parametrize(
    ("connection", "conversion"),
    [
        ((*VOLTAGE, ""), None),  # two spellings of one unit
        ((*VOLTAGE, "convert = true"), None),
        (("pack.T", "inverter.demand", ""), None),  # no unit on one side
        (("pack.T", "inverter.coolant", "convert = true"), (1.0, -273.15)),
        (("pack.rise", "inverter.rise", ""), None),  # a difference has no offset
        (("pack.T", "inverter.dc_voltage", "factor = 2\noffset = -1"), (2.0, -1.0)),
        (("pack.T", "inverter.coolant", "offset = -273"), (1.0, -273.0)),
        (("pack.count", "inverter.count", "factor = 1"), None),  # an Int64 never passes through a double
        (("pack.mode", "inverter.state", "factor = 1"), None),
    ],
)
def test_units_are_converted_only_as_the_connection_says(tmp_path, connection, conversion):
    [plan] = plans(tmp_path, vehicle(wire(*connection)))
    assert feed(plan, connection[1]).conversion == conversion
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize(
    ("top", "message"),
    [
        ("step = 0.3\nstop = 1", "stop: 1 s is not a whole number of steps of 0.3 s; use 0.9 or 1.2"),
        ("step = 1\nstop = 0.2", "use 1"),
        ("step = 0\nstop = 1", "step: must be a finite number of seconds above 0"),
        ("step = 1\nstop = inf", "stop: must be a finite number"),
        ("step = nan\nstop = 1", "step: must be a finite number"),
        ("step = 1e-300\nstop = 1e300", "more than the limit of 1,000,000,000"),
        ('step = "10 ms"\nstop = 1', 'step: must be a number, not "10 ms"'),
        ("step = 1\nstpo = 1", 'unknown key "stpo"; did you mean "stop"?'),
        ("step = 1\nstop = 1\nkeep = []", "keep: is empty"),
        (
            'step = 1\nstop = 1\nkeep = ["pack.volts"]',
            'no output fits "pack.volts"; did you mean "pack.voltage"?',
        ),
        ("step = = 1", "is not valid TOML: Invalid value (at line 1, column 8)"),
    ],
)
def test_a_bad_top_level_is_refused(tmp_path, top, message):
    said = refusal(tmp_path, vehicle(top=top))
    assert said.startswith("night.toml: ") and message in said


def test_stop_may_miss_a_whole_step_by_a_relative_billionth():
    assert validation.count_steps(0.1, 0.3) == 3
    assert validation.count_steps(0.01, 1800 * (1 + 0.9e-9)) == 180_000
    with pytest.raises(Refused):
        validation.count_steps(0.01, 1800 * (1 + 1.1e-9))


def test_parameters_get_their_models_types(tmp_path):
    given = """[units.pack.parameters]
        soc0 = 1
        T0 = "20 degC"
        body.mass = 3
        series = 96.0
        seed = 9007199254740993
        aged = true
        label = "=1+1"
        key = "00ff"
        mode = "sport"
        map = [[1, 2], [3, 4]]"""
    [plan] = plans(tmp_path, vehicle(pack=given))
    assert repr(unit(plan, "pack").parameters) == repr(
        {
            "soc0": 1.0,
            "T0": 293.15,
            "body.mass": 3.0,
            "series": 96,
            "seed": 2**53 + 1,
            "aged": True,
            "label": "=1+1",
            "key": b"\0\xff",
            "mode": 20,
            "map": [1.0, 2.0, 3.0, 4.0],
        }
    )
    sent = msgspec.msgpack.decode(msgspec.msgpack.encode(pinned(plan)), type=Scenario)
    assert resolve(sent, MODELS) == plan


@pytest.mark.parametrize(
    ("given", "message"),
    [
        ("soc = 1", 'pack has no parameter "soc"; did you mean "soc0"?'),
        ("voltage = 1", '"voltage" is an output of pack, not a parameter'),
        ("soc0 = 80", "parameter soc0: 80 is above the maximum, 1"),
        ("soc0 = -1", "is below the minimum, 0"),
        ("soc0 = nan", "must be a finite Float64 number, not nan"),
        ("soc0 = true", "must be a number, not true"),
        ('soc0 = "0.8"', 'must be a number, not "0.8"'),
        ('soc0 = "80 %"', "the model declares no unit for it"),
        ('T0 = "3 V"', "measure different quantities"),
        ("soc0 = 2027-01-04", "must be a number, true, false, text or a list"),
        ("body.mass = 1e39", "must be a finite Float32 number"),
        ('body.mass = 1, "body.mass" = 2', "is set twice"),
        ("series = 256", "does not fit UInt8, which holds 0 to 255"),
        ("series = 1.5", "must be a whole number, not 1.5"),
        ("seed = 9007199254740993.0", "must be a whole number below 2^53"),
        ("seed = 99999999999999999999", "does not fit in 64 bits"),
        ('aged = "yes"', "must be true or false"),
        ("label = 7", "must be text in quotes"),
        (r'label = "a\u0000b"', "with no NUL"),
        ('key = "xyz"', "must be hexadecimal text"),
        ('mode = "sprot"', 'has no item "sprot"; did you mean "sport"?'),
        ("mode = 1", "has no item 1; choose from eco, sport"),
        ("map = [1, 2, 3]", "must be a list of 2 x 2 values"),
        ("map = [[1, 2, 3], [4]]", "must be a list of 2 x 2 values"),
    ],
)
def test_a_bad_parameter_is_refused(tmp_path, given, message):
    said = refusal(tmp_path, vehicle(pack=f"parameters = {{ {given} }}"))
    assert said.startswith("night.toml: units.pack") and message in said


@pytest.mark.parametrize(
    ("pin", "sha256"),
    [("", "ab"), ('version = "2.0"', "ab"), ('version = "CDCDCD"', "cd"), ('platform = "arm"', "ef")],
)
def test_a_pin_chooses_the_build(tmp_path, pin, sha256):
    [plan] = plans(tmp_path, vehicle(pack=pin))
    assert unit(plan, "pack").sha256 == sha256 * 32


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        ('model = "voltcel/cells"', 'unknown model "voltcel/cells"; did you mean "voltcell/cells"?'),
        ('model = "voltcell/dice"', "voltcell/dice does not repeat itself"),
        ('model = "voltcell/cells"\nversion = "3"', 'no version "3"; on offer: abababababab 2.0, cdcd'),
        ('model = "voltcell/cells"\nversion = "ab"', 'no version "ab"'),
        ('model = "voltcell/cells"\nversion = "1.0"', "fits several builds; pin one by its hash"),
        ('model = "voltcell/cells"\nplatform = "riscv"', "only on x86, arm"),
    ],
)
def test_a_model_that_cannot_run_is_refused(tmp_path, entry, message):
    said = refusal(tmp_path, vehicle(f"[units.spare]\n{entry}"))
    assert said.startswith("night.toml: units.spare: ") and message in said


def test_a_rerun_keeps_its_builds_unless_asked_for_the_current_ones(tmp_path):
    [plan] = plans(tmp_path, vehicle(pack='version = "cdcdcd"'))
    assert unit(resolve(pinned(plan), MODELS), "pack").sha256 == "cd" * 32
    assert unit(resolve(pinned(plan, current_models=True), MODELS), "pack").sha256 == "ab" * 32
    with pytest.raises(Refused, match=r"run night: units\.pack: voltcell/cells has no version"):
        resolve(pinned(plan), [MODELS[0], MODELS[-1]])


def with_unit(variables, name, **unit):
    return tuple(msgspec.structs.replace(v, **unit) if v.name == name else v for v in variables)


def test_a_rerun_on_models_with_other_units_converts_as_the_file_would(tmp_path):
    (tmp_path / "c.csv").write_text("time,speed [km/h]\n0,36\n10,72\n")
    wires = wire("c.speed", "inverter.speed", "convert = true") + wire(
        "pack.T", "inverter.coolant", "convert = true"
    )
    [plan] = plans(
        tmp_path, vehicle('[tables.c]\nfile = "c.csv"\n' + wires, pack='parameters.T0 = "20 degC"')
    )
    pack, inverter = (next(m for m in MODELS if m.name == name) for name in ("cells", "inverter"))
    celsius = {"unit": "degC", "base_unit": None}
    newer = [
        msgspec.structs.replace(
            pack,
            outputs=with_unit(pack.outputs, "T", **celsius),
            parameters=with_unit(pack.parameters, "T0", **celsius),
        ),
        msgspec.structs.replace(
            inverter, inputs=with_unit(inverter.inputs, "speed", unit="mph", base_unit=None)
        ),
    ]
    rerun = resolve(pinned(plan, current_models=True), newer)
    assert rerun == resolve(load(tmp_path / "night.toml")[0], newer)
    assert unit(rerun, "pack").parameters == {"T0": 20.0}
    assert feed(rerun, "inverter.coolant").conversion is None
    assert feed(rerun, "inverter.speed").conversion == (pytest.approx(0.621371), 0.0)


def test_a_tilde_that_names_no_user_is_part_of_a_files_name(tmp_path):
    (tmp_path / "~$c.csv").write_text("time,speed [m/s]\n0,36\n10,72\n")
    [plan] = plans(tmp_path, vehicle('[tables.c]\nfile = "~$c.csv"\n' + wire("c.speed", "inverter.speed")))
    assert plan.tables[0].columns == ("speed",)


def test_keep_chooses_the_columns_and_connected_outputs_stay_in_the_row(tmp_path):
    [plan] = plans(tmp_path, vehicle(LOOP, top='step = 1\nstop = 1\nkeep = ["*.cell[?].soc", "pack.T"]'))
    assert [column.name for column in plan.columns] == ["pack.T", "pack.cell[1].soc", "pack.cell[2].soc"]
    assert unit(plan, "pack").outputs == ("voltage", "T", "cell[1].soc", "cell[2].soc")
    assert plan.row_cells == 5


def test_notes_name_who_replays_and_who_holds_a_loop_back(tmp_path):
    replay = "if a host is lost, these units recover by replay from step 0: pack"
    assert notes(plans(tmp_path, vehicle(wire(*VOLTAGE)))[0]) == [replay]
    assert notes(plans(tmp_path, vehicle(LOOP))[0]) == [
        replay,
        "the loop of pack, inverter runs without scouts, as they are not switched on for pack (voltcell)",
    ]


@pytest.mark.parametrize("rule", ['signal = "inverter.dc_voltage"', 'expression = "2 * inverter.dc_voltage"'])
def test_a_check_on_an_input_is_told_what_feeds_it(tmp_path, rule):  # bug 4721
    message = refusal(tmp_path, vehicle(f"{LOOP}[checks.low]\n{rule}\nmax = 1"))
    assert message.endswith('"inverter.dc_voltage" is an input; name what feeds it, which is pack.voltage')


@pytest.mark.parametrize("name", ["night-0007", "Fahrt über Land (2)", "-10C", "v1.2", "a<b>&"])
def test_a_run_is_named_after_its_file(tmp_path, name):
    (tmp_path / f"{name}.toml").write_text(vehicle())
    assert load(tmp_path / f"{name}.toml")[0].name == name


@pytest.mark.parametrize(
    "name", ["", "../x", "a\\b", ".hidden", "=A1", "-1+f(x)", "a\x1b[0m", "a\udcff", "x" * 201]
)
def test_a_harmful_run_name_is_refused(name):
    with pytest.raises(Refused, match="cannot name a run") as caught:
        resolve(Scenario(name, name, 1, 1, {"a": Unit("voltcell/cells")}), MODELS)
    assert str(caught.value).isprintable()


@pytest.mark.parametrize("name", ["", "a.b", "a/b", "=x", "-x", "<b>", "a ", "a\n"])
def test_a_harmful_unit_name_is_refused(name):
    with pytest.raises(Refused, match="cannot name a unit"):
        resolve(Scenario("n", "n.toml", 1, 1, {name: Unit("voltcell/cells")}), MODELS)


def _ring(count: int, model: str = "s/m") -> Scenario:
    wires = tuple(Wire(f"u{n}.y0", f"u{(n - 1) % count}.u") for n in range(count))
    return Scenario("n", "n.toml", 1, 1, {f"u{n}": Unit(model) for n in range(count)}, wires)


def test_the_largest_ring_resolves_and_larger_scenarios_are_refused():
    outputs = tuple(Variable(f"y{n}") for n in range(100))
    models = [
        interface(name, inputs=(Variable("u"),), outputs=outputs[:n])
        for name, n in (("s/m", 1), ("s/w", 100))
    ]
    [group] = resolve(_ring(limits.UNITS), models).groups
    assert len(group.spec.units) == limits.UNITS
    with pytest.raises(Refused, match="1,001 units are more than the limit of 1,000"):
        resolve(_ring(limits.UNITS + 1), models)
    with pytest.raises(
        Refused, match="values a row are more than the limit of 65,536; choose signals with keep"
    ):
        resolve(_ring(700, "s/w"), models)
    assert resolve(msgspec.structs.replace(_ring(700, "s/w"), keep=("u1.*",)), models).row_cells == 799
    with pytest.raises(Refused, match="scenarios in a batch are more than the limit"):
        resolve_all([_ring(1)] * (limits.SCENARIOS + 1), models)


def test_huge_parameters_are_refused(tmp_path):
    text = vehicle(pack=f"parameters.label = '{'x' * limits.PARAMETER_BYTES}'")
    assert "bytes of parameters are more than the limit" in refusal(tmp_path, text)
