"""SSP systems become scenarios that resolve, with the meaning that the standard gives them."""

import io
import zipfile

import pytest
from msgspec.structs import replace
from support.scenario import KELVIN, MODELS, MODES, feed, floats, interface, plans, unit

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.ssp.importer import import_ssp

SPACE = "http://ssp-standard.org/SSP1/SystemStructure"
UNITS = """<Units>
    <Unit name="kelvin"><BaseUnit K="1"/></Unit>
    <Unit name="celsius"><BaseUnit K="1" offset="273.15"/></Unit>
</Units>"""
DOUBLED = '<LinearTransformation factor="2" offset="1"/>'


def ssd(system: str, experiment: str = '<DefaultExperiment stopTime="2"/>') -> str:
    return (
        f'<?xml version="1.0" encoding="UTF-8"?>\n<SystemStructureDescription xmlns="{SPACE}Description" '
        f'version="2.0" name="car">\n{system}{UNITS}{experiment}</SystemStructureDescription>'
    )


def connectors(**kinds: str) -> str:
    return (
        "<Connectors>"
        + "".join(f'<Connector name="{n}" kind="{k}"/>' for n, k in kinds.items())
        + "</Connectors>"
    )


def system(elements: str, connections: str = "", own: str = "", name: str = "top") -> str:
    return (
        f'<System name="{name}" id="{name}">{own}<Elements>{elements}</Elements>\n'
        f"<Connections>{connections}</Connections></System>\n"
    )


def pack(inside: str = "", name: str = "pack") -> str:
    ports = connectors(T="output", voltage="output", current="input", T0="parameter")
    return f'<Component name="{name}" source="resources/0001_cells.fmu">{ports}{inside}</Component>\n'


INVERTER = (
    '<Component name="drive" source="resources/inverter.fmu">'
    f"{connectors(coolant='input', dc_voltage='input', demand='input', current='output')}</Component>\n"
)


def connection(start: str, end: str, inside: str = "", attributes: str = "") -> str:
    ends = ""
    for side, name in (("start", start), ("end", end)):
        element, _, connector = name.rpartition(".")
        ends += f' {side}Element="{element}"' * bool(element) + f' {side}Connector="{connector}"'
    return f"<Connection{ends} {attributes}>{inside}</Connection>\n"


def ssv(values: dict[str, str]) -> str:
    parameters = "".join(f'<Parameter name="{name}">{value}</Parameter>' for name, value in values.items())
    contents = f"<Parameters>{parameters}</Parameters>{UNITS}"
    return f'<ParameterSet xmlns="{SPACE}ParameterValues">{contents}</ParameterSet>'


def real(value: object, unit: str = "") -> str:
    return f'<Real value="{value}"' + f' unit="{unit}"' * bool(unit) + "/>"


def bound(*sets: dict[str, str], attributes: str = "", mapping: str = "") -> str:
    inline = [f"<ParameterValues>{ssv(values)}</ParameterValues>" for values in sets] or [""]
    each = "".join(
        f"<ParameterBinding {attributes}>{values}{mapping}</ParameterBinding>" for values in inline
    )
    return f"<ParameterBindings>{each}</ParameterBindings>"


def package(files: dict[str, str | bytes]) -> bytes:
    data = io.BytesIO()
    with zipfile.ZipFile(data, "w") as archive:
        for name, contents in files.items():
            archive.writestr(name, contents)
    return data.getvalue()


def imported(folder, text: str, models=MODELS, **options):
    (folder / "car.ssd").write_text(ssd(text))
    return import_ssp(folder / "car.ssd", models, **{"step_s": 0.5, **options})


def plan_of(folder, text: str, **options):
    return plans(folder, imported(folder, text, **options).toml)[0]


def test_signals_cross_nested_systems_whichever_way_they_are_drawn(tmp_path):
    inner = system(
        pack(),
        connection("pack.voltage", "out", DOUBLED) + connection("pack.current", "back"),
        connectors(out="output", back="input"),
        "store",
    )
    wires = connection("drive.dc_voltage", "store.out", DOUBLED) + connection("drive.current", "store.back")
    plan = plan_of(tmp_path, system(inner + INVERTER, wires))
    assert (plan.units, plan.steps) == (("store_pack", "drive"), 4)
    assert [(c.source, c.target, c.conversion) for c in plan.connections] == [
        ("drive.current", "store_pack.current", None),
        ("store_pack.voltage", "drive.dc_voltage", (4.0, 3.0)),
    ]


@pytest.mark.parametrize(
    ("inside", "attributes", "conversion"),
    [
        ("", "", (1.0, -273.15)),
        (DOUBLED, "", (2.0, 2 * -273.15 + 1)),
        (DOUBLED, 'suppressUnitConversion="true"', (2.0, 1.0)),
        ("", 'suppressUnitConversion="true"', (1.0, 0.0)),
    ],
)
def test_units_are_converted_before_a_transformation_unless_suppressed(
    tmp_path, inside, attributes, conversion
):
    plan = plan_of(
        tmp_path, system(pack() + INVERTER, connection("pack.T", "drive.coolant", inside, attributes))
    )
    assert feed(plan, "drive.coolant").conversion == conversion


def test_a_signal_dictionary_joins_its_references(tmp_path):
    def bus(name):
        ports = connectors(heat="inout")
        return (
            f'<SignalDictionaryReference name="{name}" dictionary="bus">{ports}</SignalDictionaryReference>'
        )

    inner = system(INVERTER + bus("b"), connection("drive.demand", "b.heat"), name="rear")
    own = '<SignalDictionaries><SignalDictionary name="bus"/></SignalDictionaries>'
    plan = plan_of(tmp_path, system(pack() + bus("a") + inner, connection("pack.T", "a.heat"), own))
    assert [(c.source, c.target) for c in plan.connections] == [("pack.T", "rear_drive.demand")]


def test_later_and_higher_bindings_win_and_extra_files_win_over_all(tmp_path):
    own = bound({"soc0": real(0.1), "series": '<UInt8 value="1"/>', "T0": real(1)}, {"soc0": real(0.2)})
    top = bound({"series": '<Integer value="2"/>', "T0": real(2)}, attributes='prefix="pack."')
    (tmp_path / "winter.ssv").write_text(ssv({"pack.T0": real(-20, "celsius")}))
    plan = plan_of(tmp_path, system(pack(own), own=top), parameter_files=[tmp_path / "winter.ssv"])
    assert unit(plan, "pack").parameters == {"soc0": 0.2, "series": 2, "T0": 273.15 - 20}


def test_a_value_keeps_its_unit_until_its_model_is_known(tmp_path):
    text = system(pack(bound({"T0": real(-20, "degC"), "soc0": real(0.5)})))
    plan = plan_of(tmp_path, text, models=[], mapping={"cells": "voltcell/cells"})
    assert unit(plan, "pack").parameters == {"T0": 273.15 - 20, "soc0": 0.5}
    text = system(INVERTER, own=bound({"drive.coolant": real(300, "K")}))
    with pytest.raises(Refused, match="add convert = true"):
        plan_of(tmp_path, text, models=[], mapping={"inverter": "driveline/inverter"})


def test_values_of_every_type_arrive_and_the_rest_are_reported(tmp_path):
    values = {
        "aged": '<Boolean value="1"/>',
        "label": '<String><Value value="a &quot;b&quot;"/></String>',
        "key": '<Binary value="00FF"/>',
        "mode": '<Enumeration value="sport"/>',
        "map": '<Float64 value="1 2 3 4"/><Dimension size="2"/><Dimension size="2"/>',
        "secret": real(1),
    }
    result = imported(tmp_path, system(pack(bound(values)), own=bound({"nobody.x": real(1)})))
    assert unit(plans(tmp_path, result.toml)[0], "pack").parameters == (
        {"aged": True, "label": 'a "b"', "key": b"\0\xff", "mode": 20, "map": [1, 2, 3, 4]}
    )
    assert [note.rpartition(": ")[2] for note in result.notes] == ["nobody.x", "pack.secret"]
    assert all(f"# {note}\n" in result.toml for note in result.notes)


def test_a_mapping_renames_transforms_and_drops(tmp_path):
    mapping = f"""<ParameterMapping><ParameterMapping>
        <MappingEntry source="air" target="pack.T0">{DOUBLED}</MappingEntry>
        <MappingEntry source="size" target="pack.series">
            <IntegerMappingTransformation><MapEntry source="1" target="96"/></IntegerMappingTransformation>
        </MappingEntry>
    </ParameterMapping></ParameterMapping>"""
    values = {"air": real(0, "celsius"), "size": '<Integer value="1"/>', "pack.soc0": real(1)}
    plan = plan_of(tmp_path, system(pack(), own=bound(values, mapping=mapping)))
    assert unit(plan, "pack").parameters == {"T0": 2 * 273.15 + 1, "series": 96}


@pytest.mark.parametrize("name", ["[degC]", "[celsius]"])
def test_a_unit_in_brackets_is_converted(tmp_path, name):
    plan = plan_of(tmp_path, system(pack(bound({"T0": real(20, name)}))))
    assert unit(plan, "pack").parameters == {"T0": 293.15}


def test_an_integer_may_feed_an_enumeration(tmp_path):
    models = [
        interface("a/source", outputs=(Variable("x", "Int32"),)),
        interface("a/sink", inputs=(Variable("x", "Enumeration", items=MODES),)),
    ]
    elements = "".join(
        f'<Component name="{name}" source="{name}.fmu">{connectors(x=kind)}</Component>'
        for name, kind in (("source", "output"), ("sink", "input"))
    )
    text = imported(tmp_path, system(elements, connection("source.x", "sink.x")), models).toml
    (tmp_path / "car.toml").write_text(text)
    [plan] = resolve_all(load(tmp_path / "car.toml"), models)
    assert feed(plan, "sink.x").conversion is None


def test_values_on_a_systems_connectors_reach_parameters_and_inputs(tmp_path):
    own = connectors(air="parameter", load="input", idle="input") + bound({"air": real(3), "load": real(7)})
    wires = connection("air", "pack.T0", DOUBLED) + connection("load", "pack.current")
    result = imported(tmp_path, system(pack() + INVERTER, wires + connection("idle", "drive.demand"), own))
    [plan] = plans(tmp_path, result.toml)
    assert unit(plan, "pack").parameters == {"T0": 7}
    assert ([c.target for c in plan.connections], floats(plan.tables[0].values)) == (["pack.current"], [7])
    assert result.notes == ["inputs that nothing in the system feeds keep their start values: drive.demand"]


def test_a_package_is_read_with_its_inner_packages_but_never_its_fmus(tmp_path):
    inner = package({"SystemStructure.ssd": "broken", "B.ssd": ssd(system(pack()))})
    binding = bound(attributes='source="resources/cold%20start.ssv"')
    elements = (
        '<Component name="a" type="application/x-ssp-package" source="resources/in.ssp#B.ssd">'
        + f"{binding}</Component>"
        + system(INVERTER, name="axle")
        + '<Component name="b" type="application/x-ssp-definition" source="#axle"/>'
    )
    step = '<Annotations><Annotation><M stepSize="0.25"/></Annotation></Annotations>'
    files = {
        "SystemStructure.ssd": ssd(
            system(elements), f'<DefaultExperiment stopTime="2">{step}</DefaultExperiment>'
        ),
        "resources/in.ssp": inner,
        "resources/cold start.ssv": ssv({"pack.soc0": real(0.5)}),
        "resources/inverter.fmu": b"SECRET",
    }
    # Reading the FMU would now fail its checksum.
    (tmp_path / "car.ssp").write_bytes(package(files).replace(b"SECRET", b"BROKEN"))
    [plan] = plans(tmp_path, import_ssp(tmp_path / "car.ssp", MODELS).toml)
    assert (plan.units, plan.steps) == (("a_pack", "axle_drive", "b_drive"), 8)
    assert unit(plan, "a_pack").parameters == {"soc0": 0.5}


def test_components_get_their_models_from_the_mapping_the_supplier_or_the_offers(tmp_path):
    text = system(pack(name="a.b") + pack(name="a b"))
    rivals = [*MODELS, interface("other/cells")]
    with pytest.raises(Refused, match=r"cannot tell the model of a\.b \(other/cells or voltcell/cells\)"):
        imported(tmp_path, text, rivals)
    with pytest.raises(Refused, match='no component or FMU "cels" to map; did you mean "cells"'):
        imported(tmp_path, text, mapping={"cels": "voltcell/cells"})
    plan = plan_of(tmp_path, text, models=rivals, supplier="voltcell", mapping={"a b": "voltcell/cells_lfp"})
    assert [(name, unit(plan, name).model) for name in plan.units] == [
        ("a_b", "cells"),
        ("a_b_2", "cells_lfp"),
    ]
    offline = imported(tmp_path, text, [], mapping={"cells": "voltcell/cells"})
    assert offline.notes == ["not on offer, so variables and units are unchecked: voltcell/cells"]


def both(*connections: str) -> str:
    return system(pack() + INVERTER, "".join(connections))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("<System>", "car.ssd: is not valid XML"),
        (system(""), "has no components"),
        (
            both(connection("pakc.T", "drive.demand")),
            'car.ssd: line 6: unknown element "pakc"; did you mean "pack"?',
        ),
        (both(connection("pack.TT", "drive.demand")), '"pack" has no connector "TT"'),
        (both(connection("pack.T", "drive.current")), "give a value"),
        (
            both(connection("pack.T", "drive.demand"), connection("pack.voltage", "drive.demand")),
            "wired twice",
        ),
        (both(connection("pack.T", "drive.dc_voltage")), "measure different quantities"),
        (both(connection("drive.current", "pack.T0")), "parameters are fixed before any model runs"),
        (both(connection("pack.T", "drive.demand", "", 'startIndices="1"')), "give --first-index"),
        (system(pack(bound({"soc0": real("0,5")}))), '"0,5" is not a finite number'),
        (system(pack(bound(attributes='source="../x.ssv"'))), "lies outside the system's package or folder"),
        (system(pack(bound(attributes='source="file:///x.ssv"'))), "lies outside"),
        (
            system(pack(bound(attributes='source="x.ssv" sourceBase="component"'))),
            "0001_cells.fmu: cannot be unpacked",
        ),
        (system(pack(bound(attributes='source="none.ssv"'))), "none.ssv: cannot be read"),
        (system('<Component name="me" source="#top"/>'), "does one contain itself?"),
    ],
    ids=lambda text: text[-30:],
)
def test_what_a_scenario_cannot_express_is_refused(tmp_path, text, message):
    with pytest.raises(Refused) as caught:
        imported(tmp_path, text)
    assert message in str(caught.value)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"no zip", "cannot be unpacked"),
        (package({"car/SystemStructure.ssd": ""}), 'did you mean "car/SystemStructure.ssd"'),
        (package({"SystemStructure.ssd": ssv({})}), 'holds a "ParameterSet"'),
        (package({"SystemStructure.ssd": ssd(system(pack()))}), "states no single step size"),
    ],
    ids=range(4),
)
def test_a_bad_package_is_refused(tmp_path, data, message):
    (tmp_path / "car.ssp").write_bytes(data)
    with pytest.raises(Refused, match=message):
        import_ssp(tmp_path / "car.ssp", MODELS)


def test_a_variant_of_a_plain_description_is_refused(tmp_path):
    with pytest.raises(Refused, match=r'is not a package, so it has no variant "winter\.ssd"'):
        imported(tmp_path, ssd(system(pack())), variant="winter.ssd")


def test_libcosims_step_is_found_and_a_late_start_is_every_units(tmp_path):
    step = '<Annotations><Annotation><A><Fixed baseStepSize="1e-1"/></A></Annotation></Annotations>'
    experiment = f'<DefaultExperiment startTime="5" stopTime="6">{step}</DefaultExperiment>'
    (tmp_path / "car.ssd").write_text(ssd(system(pack()), experiment))
    result = import_ssp(tmp_path / "car.ssd", MODELS)
    [plan] = plans(tmp_path, result.toml)
    assert (plan.steps, unit(plan, "pack").start_s) == (10, 5)
    assert result.notes == ["the result counts time from 0, and the models from the start time: 5 s"]


def test_a_models_temperature_difference_takes_values_without_an_offset(tmp_path):
    rise = Variable("rise", unit="K", base_unit=KELVIN, relative=True)
    ports = {
        "inputs": (replace(rise, name="u"),),
        "outputs": (replace(rise, name="y"),),
        "parameters": (rise,),
    }
    models = [*MODELS, interface("acme/heater", **ports)]
    inside = connectors(u="input", y="output") + bound({"rise": real(5, "celsius")})
    heater = f'<Component name="h" source="heater.fmu">{inside}</Component>'
    through = (
        '<Connectors><Connector name="out" kind="output"><Real unit="celsius"/></Connector></Connectors>'
    )
    inner = system(heater, connection("h.y", "out"), through, "a")
    text = system(inner + heater, connection("a.out", "h.u"))
    (tmp_path / "car.toml").write_text(imported(tmp_path, text, models).toml)
    [plan] = resolve_all(load(tmp_path / "car.toml"), models)
    assert (unit(plan, "h").parameters, feed(plan, "h.u").conversion) == ({"rise": 5}, None)


def heaters(on_the_way=""):
    """Each takes 5 degrees Celsius on connectors in kelvin, and the first gives Celsius to the second."""
    ports = "".join(
        f'<Connector name="{name}" kind="{kind}"><Real unit="{unit}"/></Connector>'
        for name, kind, unit in (
            ("T", "parameter", "kelvin"),
            ("u", "input", "kelvin"),
            ("y", "output", "celsius"),
        )
    )
    inside = f"<Connectors>{ports}</Connectors>" + bound(dict.fromkeys("Tu", real(5, "celsius")))
    both = "".join(f'<Component name="{name}" source="heater.fmu">{inside}</Component>' for name in "ab")
    return system(both, connection("a.y", "b.u", on_the_way))


@pytest.mark.parametrize(("relative", "offset"), [(True, 0), (False, 273.15)])
def test_an_offline_import_leaves_it_to_the_model_whether_a_temperature_is_a_difference(
    tmp_path, relative, offset
):
    kelvin = Variable("T", unit="K", base_unit=KELVIN, relative=relative)
    celsius = replace(kelvin, name="y", unit="degC", base_unit=replace(KELVIN, offset=273.15))
    ports = {"inputs": (replace(kelvin, name="u"),), "outputs": (celsius,), "parameters": (kelvin,)}
    (tmp_path / "car.toml").write_text(imported(tmp_path, heaters(), [], supplier="acme").toml)
    [plan] = resolve_all(load(tmp_path / "car.toml"), [interface("acme/heater", **ports)])
    assert (unit(plan, "a").parameters, floats(plan.tables[0].values)) == ({"T": 5 + offset}, [5])
    assert {feed(plan, name).conversion for name in ("a.u", "b.u")} == {(1, offset) if offset else None}


def test_or_refuses_where_a_transformation_hides_it(tmp_path):
    with pytest.raises(Refused, match=r'whether "b\.u" is a difference; import without --offline'):
        imported(tmp_path, heaters(DOUBLED), [], supplier="acme")


def test_an_enumerations_item_reaches_an_input_and_an_integer(tmp_path):
    items = '<Enumerations><Enumeration name="e"><Item name="many" value="96"/></Enumeration></Enumerations>'
    cells = bound({"series": '<Enumeration name="e" value="many"/>'}).replace("<Units>", items + "<Units>")
    drive = INVERTER.replace("</Component>", bound({"mode": '<Enumeration value="sport"/>'}) + "</Component>")
    plan = plan_of(tmp_path, system(pack(cells) + drive))
    assert (unit(plan, "pack").parameters, floats(plan.tables[0].values)) == ({"series": 96}, [20])


def test_mappings_along_a_connection_become_one(tmp_path):
    def mapping(source, target):
        entry = f'<MapEntry source="{source}" target="{target}"/>'
        return f"<EnumerationMappingTransformation>{entry}</EnumerationMappingTransformation>"

    cells = f'<Component name="pack" source="cells.fmu">{connectors(mode="output")}</Component>'
    ports = connectors(mode="input", demand="input")
    drive = f'<Component name="drive" source="inverter.fmu">{ports}</Component>'
    inner = system(
        cells, connection("pack.mode", "out", mapping("limp", "sport")), connectors(out="output"), "a"
    )
    text = system(inner + drive, connection("a.out", "drive.mode", mapping("sport", "eco")))
    assert dict(feed(plan_of(tmp_path, text), "drive.mode").map) == {20: 10, 30: 10}
    with pytest.raises(Refused, match="only Booleans, integers and enumerations can be mapped"):
        plan_of(tmp_path, text.replace('endConnector="mode"', 'endConnector="demand"'))


def test_a_tunable_parameter_may_be_fed_by_another_component(tmp_path):
    tunable = replace(MODELS[0], parameters=(Variable("T0", tunable=True),))
    models = [tunable, *MODELS[1:]]
    text = system(pack() + INVERTER, connection("drive.current", "pack.T0"))
    (tmp_path / "car.toml").write_text(imported(tmp_path, text, models).toml)
    (plan,) = resolve_all(load(tmp_path / "car.toml"), models)
    assert [(each.source, each.target) for each in plan.connections] == [("drive.current", "pack.T0")]


OFFLINE = {"models": [], "mapping": {"cells": "voltcell/cells"}}


def port(name: str, kind: str, unit: str) -> str:
    typed = f'<Real unit="{unit}"/>' * bool(unit)
    return f'<Connectors><Connector name="{name}" kind="{kind}">{typed}</Connector></Connectors>'


def renamed(*entries: tuple[str, str, str]) -> str:
    each = "".join(
        f'<MappingEntry source="{s}" target="{t}">{inside}</MappingEntry>' for s, t, inside in entries
    )
    return f"<ParameterMapping><ParameterMapping>{each}</ParameterMapping></ParameterMapping>"


def changed(kind: str, *pairs: tuple[object, object]) -> str:
    entries = "".join(f'<MapEntry source="{source}" target="{target}"/>' for source, target in pairs)
    return f"<{kind}MappingTransformation>{entries}</{kind}MappingTransformation>"


def airy(value: str, unit: str = "", change: str = "", own: str = "", name: str = "top") -> str:
    """A system whose connector `air` has a value, and feeds pack.T0."""
    inside = port("air", "parameter", unit) + bound({"air": value})
    return system(pack(own), connection("air", "pack.T0", change), inside, name)


@pytest.mark.parametrize("name", ["sub.pack.T0", "sub.air", "outer"])
def test_an_extra_file_wins_wherever_it_meets_a_values_way(tmp_path, name):
    own = connectors(outer="parameter") + bound({"outer": real(280)})
    text = system(
        airy(real(290), own=bound({"T0": real(1)}), name="sub"), connection("outer", "sub.air"), own
    )
    assert unit(plan_of(tmp_path, text), "sub_pack").parameters == {"T0": 280}
    (tmp_path / "winter.ssv").write_text(ssv({name: real(250)}))
    plan = plan_of(tmp_path, text, parameter_files=[tmp_path / "winter.ssv"])
    assert unit(plan, "sub_pack").parameters == {"T0": 250}


def test_a_higher_binding_and_a_connection_must_agree(tmp_path):
    text = system(airy(real(290), name="sub"), own=bound({"sub.pack.T0": real(250)}))
    with pytest.raises(
        Refused, match=r'sets "sub\.pack\.T0", but a connection gives it the value of "sub\.air"'
    ):
        imported(tmp_path, text)
    assert unit(plan_of(tmp_path, text.replace('"250"', '"290"')), "sub_pack").parameters == {"T0": 290}


def test_values_that_the_standard_does_not_apply_are_named(tmp_path):
    own = connectors(air="parameter", idle="parameter") + bound(
        dict.fromkeys(["air", "idle"], real(3)) | {"pack.T0": real(4)}
    )
    inside = bound({"full": real(1), "spare": real(2)}, mapping=renamed(("full", "soc0", "")))
    result = imported(tmp_path, system(pack(inside), connection("air", "pack.T0"), own))
    assert [note.rpartition(": ")[2] for note in result.notes] == ["spare (pack)", "pack.T0", "idle"]
    assert unit(plans(tmp_path, result.toml)[0], "pack").parameters == {"T0": 3, "soc0": 1}


ITEMS = '<Enumerations><Enumeration name="e"><Item name="eco" value="10"/></Enumeration></Enumerations>'
ECO = '<Enumeration name="e" value="eco"/>'


def test_an_integer_mapping_applies_to_an_item(tmp_path):
    inside = bound({"m": ECO}, mapping=renamed(("m", "mode", changed("Integer", (10, 20)))))
    plan = plan_of(tmp_path, system(pack(inside.replace("<Units>", ITEMS + "<Units>"))))
    assert unit(plan, "pack").parameters == {"mode": 20}


@pytest.mark.parametrize(
    ("values", "entries", "message"),
    [
        ({"air": real(1)}, [("Air", "T0", "")], 'no value is called "Air", and no entry maps air'),
        ({"a": real(1), "b": real(2)}, [("a", "T0", ""), ("b", "T0", "")], 'a second value to "T0"'),
        ({"m": ECO}, [("m", "mode", changed("Integer", (10, 20)))], 'cannot map "eco"'),
        ({"m": '<Integer value="10"/>'}, [("m", "mode", changed("Enumeration", ("eco", "sport")))], "map 10"),
        ({"m": real(1)}, [("m", "T0", changed("Integer", (1, 2)))], "cannot map a floating-point value"),
        ({"m": '<Integer value="1"/>'}, [("m", "seed", changed("Integer", (1, 2), (1, 3)))], "a second time"),
    ],
)
def test_a_mapping_that_would_lose_a_value_is_refused(tmp_path, values, entries, message):
    with pytest.raises(Refused, match=message):
        imported(tmp_path, system(pack(bound(values, mapping=renamed(*entries)))))


def test_so_are_two_values_of_one_name_and_an_integer_that_needs_converting(tmp_path):
    with pytest.raises(Refused, match='gives "T0" a second value'):
        imported(tmp_path, system(pack(bound({"T0": real(1), "T1": real(2)}).replace("T1", "T0"))))
    with pytest.raises(Refused, match="only a floating-point value can change its unit"):
        imported(tmp_path, airy('<Integer value="20"/>', "celsius"))


def test_offline_a_value_keeps_the_unit_of_the_last_connector_on_its_way(tmp_path):
    assert unit(plan_of(tmp_path, airy(real(20), "degC"), **OFFLINE), "pack").parameters == {"T0": 293.15}


@pytest.mark.parametrize(
    "text",
    [
        system(pack(bound({"air": real(20, "degC")}, mapping=renamed(("air", "T0", DOUBLED))))),
        airy(real(20), "degC", DOUBLED),
        both(connection("pack.T", "drive.coolant", DOUBLED)),
    ],
    ids=range(3),
)
def test_offline_a_transformation_needs_the_unit_that_it_works_in(tmp_path, text):
    mapping = {"pack": "voltcell/cells"}
    with pytest.raises(Refused, match="which only its model knows; import without --offline"):
        imported(tmp_path, text, [], mapping=mapping, supplier="driveline")
    suppressed = text.replace(">" + DOUBLED, ' suppressUnitConversion="true">' + DOUBLED)
    offline = plan_of(tmp_path, suppressed, models=[], mapping=mapping, supplier="driveline")
    assert offline.groups == plan_of(tmp_path, suppressed).groups


def test_a_connected_inputs_value_is_its_first_guess(tmp_path):
    text = both(connection("pack.T", "drive.coolant"))
    plan = plan_of(
        tmp_path, text.replace("<Elements>", bound({"drive.coolant": real(300, "K")}) + "<Elements>")
    )
    assert unit(plan, "drive").parameters == {"coolant": 300 - 273.15}
    assert [(c.source, c.target) for c in plan.connections] == [("pack.T", "drive.coolant")]


@pytest.mark.parametrize("where", ["entry", "file", "connector"])
@pytest.mark.parametrize("target", ["demand", "coolant"])
def test_a_signal_takes_the_unit_that_its_dictionary_gives_it(tmp_path, where, target):
    typed = '<Real unit="celsius"/>' if where != "connector" else "<Real/>"
    entries = (
        f'<SignalDictionary><DictionaryEntry name="heat">{typed}</DictionaryEntry>{UNITS}</SignalDictionary>'
    )
    (tmp_path / "bus.ssb").write_text(entries)
    inside = ' source="bus.ssb">' if where == "file" else f">{entries}"
    own = f'<SignalDictionaries><SignalDictionary name="can"{inside}</SignalDictionary></SignalDictionaries>'
    ports = port("heat", "inout", "celsius" * (where == "connector"))
    bus = f'<SignalDictionaryReference name="bus" dictionary="can">{ports}</SignalDictionaryReference>'
    wires = connection("pack.T", "bus.heat", DOUBLED) + connection("bus.heat", f"drive.{target}")
    plan = plan_of(tmp_path, system(pack() + INVERTER + bus, wires, own))
    assert feed(plan, f"drive.{target}").conversion == (2, 1 - 2 * 273.15)


@pytest.mark.parametrize("packed", [False, True])
@pytest.mark.parametrize("rear", ["rear/cells.fmu", "0002_cells.fmu"])
def test_different_fmus_of_one_name_need_a_mapping_but_copies_do_not(tmp_path, packed, rear):
    text = ssd(system(pack(name="front") + pack(name="rear").replace("0001_cells.fmu", rear)))

    def models(contents, **options):
        files = {
            "SystemStructure.ssd": text,
            "resources/0001_cells.fmu": "100",
            f"resources/{rear}": contents,
        }
        (tmp_path / "car.ssp").write_bytes(package(files))
        zipfile.ZipFile(tmp_path / "car.ssp").extractall(tmp_path)
        path = tmp_path / ("car.ssp" if packed else "SystemStructure.ssd")
        [plan] = plans(tmp_path, import_ssp(path, MODELS, step_s=1, **options).toml)
        return [unit(plan, name).model for name in plan.units]

    assert models("100") == ["cells", "cells"]
    with pytest.raises(
        Refused, match=r"may be different FMUs.*--map COMPONENT=SUPPLIER/MODEL for front, rear"
    ):
        models("250")
    assert models("250", mapping={"rear": "voltcell/cells_lfp"}) == ["cells", "cells_lfp"]
    assert models("250", mapping=dict.fromkeys(["front", "rear"], "voltcell/cells")) == ["cells", "cells"]


@pytest.mark.parametrize(
    ("first", "source"), [("cells", "front/cells.fmu"), ("cells", "big.fmu"), ("front", "front/cells.fmu")]
)
def test_one_mapping_does_not_take_over_a_different_fmu(tmp_path, first, source):
    text = ssd(system(pack(name=first).replace("0001_cells.fmu", source) + pack(name="rear")))

    def models(contents, **more):
        files = {"SystemStructure.ssd": text, "resources/0001_cells.fmu": "100"}
        (tmp_path / "car.ssp").write_bytes(package(files | {f"resources/{source}": contents}))
        mapping = {"cells": "voltcell/cells_lfp", **more}
        [plan] = plans(tmp_path, import_ssp(tmp_path / "car.ssp", MODELS, step_s=1, mapping=mapping).toml)
        return [unit(plan, name).model for name in plan.units]

    with pytest.raises(Refused, match=r"may be different FMUs.*--map COMPONENT=SUPPLIER/MODEL for .*rear"):
        models("250")
    assert models("250", rear="voltcell/cells") == ["cells_lfp", "cells"]
    assert models("100") == ["cells_lfp", "cells_lfp"]


def test_offline_a_unit_on_the_way_leaves_the_conversion_to_the_models(tmp_path):
    inner = system(pack(), connection("pack.T", "out"), port("out", "output", "celsius"), "a")
    text = system(inner + INVERTER, connection("a.out", "drive.coolant"))
    options = {**OFFLINE, "supplier": "driveline"}
    assert feed(plan_of(tmp_path, text, **options), "drive.coolant").conversion == (1, -273.15)
    with pytest.raises(Refused, match="declares no unit"):
        plan_of(tmp_path, text.replace('endConnector="coolant"', 'endConnector="demand"'), **options)


def test_an_entry_with_no_source_and_a_doubled_value_that_nothing_uses_do_no_harm(tmp_path):
    values = {"full": real(1), "x1": real(2), "x2": real(3)}
    inside = bound(values, mapping=renamed(("full", "soc0", ""), ("", "T0", ""))).replace("x2", "x1")
    assert unit(plan_of(tmp_path, system(pack(inside))), "pack").parameters == {"soc0": 1}


def part(name, fmu, inside):
    return f'<Component name="{name}" source="{fmu}.fmu">{inside}</Component>'


def test_a_unit_counts_on_the_component_that_refers_to_a_subsystem(tmp_path):
    def outer(inner_unit):
        inner = system(INVERTER, connection("t", "drive.demand"), port("t", "input", inner_unit))
        (tmp_path / "sub.ssd").write_text(ssd(inner))
        ports = port("t", "input", "celsius")
        sub = (
            f'<Component name="sub" type="application/x-ssp-definition" source="sub.ssd">{ports}</Component>'
        )
        return system(pack() + sub, connection("pack.T", "sub.t"))

    for inner_unit in ("", "celsius"):
        assert feed(plan_of(tmp_path, outer(inner_unit)), "sub_drive.demand").conversion == (1, -273.15)
    with pytest.raises(Refused, match="state one unit"):
        imported(tmp_path, outer("kelvin"))


def test_a_connector_that_contradicts_its_model_is_refused_where_it_matters(tmp_path):
    def valued(value):
        return system(part("pack", "cells", port("T0", "parameter", "celsius") + bound({"T0": value})))

    def wired(source, target, *how):
        parts = part("pack", "cells", port("T", "output", source))
        parts += part("drive", "inverter", port("coolant", "input", target))
        return system(parts, connection("pack.T", "drive.coolant", *how))

    raw = DOUBLED, 'suppressUnitConversion="true"'
    for text in valued(real(20)), wired("celsius", "", *raw), wired("", "kelvin", *raw):
        with pytest.raises(Refused, match="depends on which counts"):
            imported(tmp_path, text)
    assert unit(plan_of(tmp_path, valued(real(20, "celsius"))), "pack").parameters == {"T0": 293.15}
    assert feed(plan_of(tmp_path, wired("celsius", "kelvin")), "drive.coolant").conversion == (1, -273.15)


OFFLINE = {"models": [], "mapping": {"cells": "voltcell/cells"}, "supplier": "driveline"}


def test_offline_a_connectors_unit_is_not_lost(tmp_path):
    parts = pack() + part("drive", "inverter", port("demand", "input", "celsius"))
    plan = plan_of(tmp_path, system(parts, connection("pack.T", "drive.demand")), **OFFLINE)
    assert feed(plan, "drive.demand").conversion == (1, -273.15)
    valued = system(part("pack", "cells", port("T0", "parameter", "celsius") + bound({"T0": real(20)})))
    assert unit(plan_of(tmp_path, valued, **OFFLINE), "pack").parameters == {"T0": 293.15}


def matrix(rows, columns):
    return real(" ".join(["1"] * rows * columns)) + f'<Dimension size="{rows}"/><Dimension size="{columns}"/>'


def test_offline_a_higher_binding_of_an_array_wins_over_an_element(tmp_path):
    text = system(pack(bound({"map[1,2]": real(9)})), own=bound({"pack.map": matrix(2, 2)}))
    assert list(unit(plan_of(tmp_path, text, **OFFLINE), "pack").parameters["map"]) == [1] * 4


def test_offline_so_does_one_of_a_row_or_one_that_comes_through_a_connection(tmp_path):  # bug 366
    element, port = bound({"map[1,2]": real(9)}), connectors(map="parameter")
    row = bound({"pack.map[1]": real("1 1") + '<Dimension size="2"/>'})
    fed = system(
        part("pack", "cells", port + element),
        connection("map", "pack.map"),
        port + bound({"map": matrix(2, 2)}),
    )
    for text in system(pack(element), own=row), fed:
        written = imported(tmp_path, text, **OFFLINE)
        assert "= 9" not in written.toml
        assert any("whole array overrules" in note for note in written.notes)
    weaker = system(pack(bound({"map": matrix(2, 2)})), own=bound({"pack.map[1,2]": real(9)}))
    assert list(unit(plan_of(tmp_path, weaker, **OFFLINE), "pack").parameters["map"]) == [1, 9, 1, 1]


def test_offline_a_matrix_keeps_its_shape_for_the_submission(tmp_path):  # bug 380
    models = [
        interface(
            "voltcell/cells", outputs=(Variable("T"),), parameters=(Variable("map", shape=(3, 2), cells=6),)
        )
    ]

    def resolved(rows, columns):
        text = system(pack(bound({"map": matrix(rows, columns)})))
        (tmp_path / "car.toml").write_text(imported(tmp_path, text, **OFFLINE).toml)
        return resolve_all(load(tmp_path / "car.toml"), models)

    assert resolved(3, 2)
    with pytest.raises(Refused, match="must be a list of 3 x 2"):
        resolved(2, 3)


def test_a_matrix_must_have_its_parameters_shape(tmp_path):
    models = [interface("voltcell/cells", parameters=(Variable("map", shape=(3, 2), cells=6),))]
    assert imported(tmp_path, system(pack(bound({"map": matrix(3, 2)}))), models)
    with pytest.raises(Refused, match=r'has 2 x 3 values, but "pack\.map" has 3 x 2'):
        imported(tmp_path, system(pack(bound({"map": matrix(2, 3)}))), models)


def test_mapping_a_component_without_a_source_takes_over_no_other(tmp_path):
    text = system('<Component name="cells"/>' + part("spare", "cells", ""))
    mapping = {"cells": "voltcell/cells_lfp"}
    with pytest.raises(Refused, match="for spare"):
        imported(tmp_path, text, mapping=mapping)
    assert imported(tmp_path, text, mapping=mapping | {"spare": "voltcell/cells"})


def test_a_components_own_step_is_imported_or_refused(tmp_path):
    def hinted(step_s):
        return system(
            pack(f'<Annotations><Annotation><StepSizeHint value="{step_s}"/></Annotation></Annotations>')
        )

    assert [unit(plan_of(tmp_path, hinted(step_s)), "pack").stride for step_s in (0, 0.5, 1)] == [1, 1, 2]
    for step_s in 0.25, 0.75, 1.5:
        with pytest.raises(Refused, match=f"own step, of {step_s} s, must be a whole multiple"):
            imported(tmp_path, hinted(step_s))


def stepped(*steps_s: float) -> str:
    masters = "".join(f'<FixedStepMaster stepSize="{step_s}"/>' for step_s in steps_s)
    return f"<Annotations><Annotation><Information>{masters}</Information></Annotation></Annotations>"


@pytest.mark.parametrize(("top", "step_s"), [(stepped(0.25), None), (stepped(2), 0.25), ("", 0.25)])
def test_a_component_takes_the_step_of_the_nearest_subsystem_that_states_one(tmp_path, top, step_s):
    (tmp_path / "own.ssd").write_text(ssd(system(pack(), own=stepped(1))))
    (tmp_path / "tried.ssd").write_text(
        ssd(system(pack()), f"<DefaultExperiment>{stepped(0.5)}</DefaultExperiment>")
    )
    (tmp_path / "hinted.ssd").write_text(ssd(system(pack())))
    hint = '<Annotations><Annotation><StepSizeHint value="2"/></Annotation></Annotations>'
    files = "".join(
        f'<Component name="{name}" type="application/x-ssp-definition" source="{name}.ssd">{own}</Component>'
        for name, own in {"own": "", "tried": "", "hinted": hint}.items()
    )
    inner = system(pack(), name="b") + system(pack(), own=stepped(0.5), name="c") + pack(hint)
    text = system(pack() + system(inner, own=stepped(1), name="a") + files, own=top)
    plan = plan_of(tmp_path, text, step_s=step_s)
    assert {name: unit(plan, name).stride for name in plan.units} == {
        "pack": 1, "a_b_pack": 4, "a_c_pack": 2, "a_pack": 8, "own_pack": 4, "tried_pack": 2, "hinted_pack": 8
    }  # fmt: skip


@pytest.mark.parametrize(
    ("steps_s", "message"),
    [([0.1], "own step, of 0.1 s, must be a whole multiple"), ([0.5, 1], "states no single step size")],
)
def test_a_subsystems_step_that_cannot_be_kept_is_refused(tmp_path, steps_s, message):
    with pytest.raises(Refused, match=f"line .*{message}"):
        imported(tmp_path, system(system(pack(), own=stepped(*steps_s), name="a")))


@pytest.mark.parametrize("is_online", [True, False])
@pytest.mark.parametrize("renamed", [{"sport": "S"}, {}])
def test_two_mappings_on_a_path_and_a_large_integer_input_resolve(tmp_path, is_online, renamed):  # bug 2071
    def mapped(**pairs):
        entries = "".join(f'<MapEntry source="{old}" target="{new}"/>' for old, new in pairs.items())
        return f"<EnumerationMappingTransformation>{entries}</EnumerationMappingTransformation>"

    mode = Variable("g", "Enumeration", items=MODES)
    models = [interface("s/m", inputs=(mode, Variable("mask", "UInt64")), outputs=(replace(mode, name="y"),))]
    mask = bound({"mask": f'<UInt64 value="{2**53 + 1}"/>'})
    box = part("box", "m", connectors(g="input") + mask)
    second = mapped(E="sport", **{renamed.get("sport", "sport"): "eco"})
    inner = system(box, connection("g", "box.g", second), connectors(g="input"), "drive")
    outer = connection("lever.y", "drive.g", mapped(eco="E", **renamed))
    text = system(part("lever", "m", connectors(y="output")) + inner, outer)
    offline = {} if is_online else {"mapping": {"lever": "s/m", "drive.box": "s/m"}}
    (tmp_path / "car.toml").write_text(imported(tmp_path, text, models if is_online else (), **offline).toml)
    [plan] = resolve_all(load(tmp_path / "car.toml"), models)
    assert sorted(feed(plan, "drive_box.g").map) == [(10, 20), (20, 10)]
    assert unit(plan, "drive_box").parameters == {"mask": 2**53 + 1}


@pytest.mark.parametrize("text", ["INF", "-INF", "NaN"])
def test_only_a_value_that_is_used_must_be_finite(tmp_path, text):  # bug 4602
    overruled = bound({"soc0": real(text), "limiter.max": real(text)}, {"soc0": real(0.5)})
    assert unit(plan_of(tmp_path, system(pack(overruled))), "pack").parameters == {"soc0": 0.5}
    with pytest.raises(Refused, match=r"line \d+: the value for pack.soc0 is not a finite number"):
        imported(tmp_path, system(pack(bound({"soc0": real(text)}))))


@pytest.mark.parametrize("is_online", [True, False])
def test_a_mapping_may_have_sources_that_its_output_cannot_give(tmp_path, is_online):  # bug 4603
    entries = "".join(f'<MapEntry source="{old}" target="7"/>' for old in (2, 200, -1, 256))
    mapping = f"<IntegerMappingTransformation>{entries}</IntegerMappingTransformation>"
    models = [interface("s/m", inputs=(Variable("u", "UInt8"),), outputs=(Variable("y", "UInt8"),))]
    ends = part("a", "m", connectors(y="output")) + part("b", "m", connectors(u="input"))
    offline = {} if is_online else {"mapping": {"a": "s/m", "b": "s/m"}}
    text = system(ends, connection("a.y", "b.u", mapping))
    (tmp_path / "car.toml").write_text(imported(tmp_path, text, models if is_online else (), **offline).toml)
    [plan] = resolve_all(load(tmp_path / "car.toml"), models)
    assert feed(plan, "b.u").map == ((2, 7), (200, 7))


def test_a_table_is_not_asked_for_a_model(tmp_path):  # bug 2071
    with pytest.raises(Refused, match="is a table, and no model"):
        imported(tmp_path, system(pack() + '<Component name="cycle" source="resources/wltp.csv"/>'))
