"""What a description may say, by the schemas, reaches the run: units, timing and builds."""

import subprocess

import pytest
from support.tiny import PLATFORM, U, Y, source, var

from convoy.errors import Refused
from convoy.fmi.run.group import ModelError
from convoy.scenario.resolve.resolver import notes

CELSIUS = """<UnitDefinitions><!-- c --><Unit name="C"><?p?><BaseUnit K=" +1" offset="2.7315E2"/></Unit>
    </UnitDefinitions>"""
TYPE = 'unit="C" relativeQuantity=" 1 " min="-INF" max=" 9 "'
TYPES = {
    2: f'<SimpleType name="T" description="d"><!-- c --><?p?><Real {TYPE}/></SimpleType>',
    3: f'<!-- c --><Float64Type name="T" {TYPE}><Annotations/></Float64Type><ClockType name="K"/>',
}


@pytest.mark.parametrize("version", [2, 3])
def test_comments_and_spaces_change_no_meaning(lab, version):
    variable = var("u", " 1 ", "input", typed='declaredType="T" clocks=""', start="\t1e0 ")
    definitions = f"{CELSIUS}<TypeDefinitions>{TYPES[version]}</TypeDefinitions>"
    comment = {version: '<!-- <Float64 name="v"/> --><?p name="w"?>'}
    model = lab.model("m", [comment, variable], version, 'needsExecutionTool=" true "', definitions)
    (u,) = model.inputs
    assert (u.unit, u.base_unit.offset, u.relative) == ("C", 273.15, True)
    assert (u.start, u.minimum, u.maximum, model.needs_tool) == (1, None, 9, True)


def test_types_of_clocks_and_sizes_held_by_constants_are_read(lab):
    variables = [
        var("tick", 9, "input", "Clock", start=None, declaredType="K"),
        var("n", "07", "local", "UInt64", start=" 2", variability="constant"),
        var("u", 1, "input", inside='<Annotations/><Dimension valueReference="7"/>', start="1\n2"),
    ]
    types = '<TypeDefinitions><ClockType name="K" intervalVariability="triggered"/></TypeDefinitions>'
    model = lab.model("m", variables, flags='hasEventMode="1"', definitions=types)
    assert (model.uses_events, model.inputs[0].shape, model.inputs[0].start) == (True, (2,), [1, 2])


def test_units_whose_names_look_alike_get_different_instance_names(lab):
    lab.model("m", [Y], get="V[2] = 0; for (char *c = m->name; *c; c++) V[2] = fmod(V[2] * 131 + *c, 1e12)")
    names = ["电池", "电机", "__", "a-b", "a_b", "x" * 64 + "1", "x" * 64 + "2"]
    assert len({column[0] for column in lab.run(dict.fromkeys(names, "m")).values()}) == len(names)
    groups = lab.plan({"front-left": "m", "pack": "m"}).groups
    assert {group.spec.units[0].instance_name for group in groups} == {"front_left", "pack"}


def clock(lab, unit, version=3, definition="", **keywords):
    definitions = f'<UnitDefinitions><Unit name="{unit}">{definition}</Unit></UnitDefinitions>'
    variables = [var("time", 0, "independent", typed=f'unit="{unit}"'), Y]
    definitions += keywords.pop("experiment", "")
    return lab.model("m", variables, version, definitions=definitions, **{"step": "V[2] = t + h"} | keywords)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    ("unit", "definition", "step"),
    [("ms", "", 700), ("tick", '<BaseUnit s="1" factor="0.1"/>', 7), ("ms", "<BaseUnit/>", 700)],
)
def test_times_are_in_the_unit_of_the_independent_variable(lab, version, unit, definition, step):
    clock(lab, unit, version, definition)
    assert lab.run({"a": "m"}, step=0.7, stop=2.1)["a.y"] == [0, step, 2 * step, 3 * step]


@pytest.mark.parametrize(
    ("unit", "definition"),
    [("rad", ""), ("moon", ""), ("s", '<BaseUnit m="1"/>'), ("ms", '<BaseUnit s="1"/>')],
)
def test_a_model_that_does_not_run_over_time_is_refused(lab, unit, definition):
    with pytest.raises(Refused, match="not known to be a unit of time"):
        clock(lab, unit, definition=definition)


def test_a_step_must_fit_a_fixed_internal_step(lab):
    assert clock(lab, "ms", flags='fixedInternalStepSize="4"').default_step_s == 0.004
    with pytest.raises(Refused, match=r"units.a: s/m .* of 0.004 s.* step = 0.008 or 0.012"):
        lab.plan({"a": "m"}, step=0.01)
    assert not lab.plan({"a": "m"}, step=0.012, stop=1.2).stated.remarks
    assert "only every 0.004 s" in notes(lab.plan({"a": "m"}, step=0.001))[0]


@pytest.mark.parametrize(("own_s", "step"), [(0.5, 2), (0.02, 2), (0.05, 4)])
def test_a_model_that_takes_one_internal_step_a_call_whatever_its_length_fails(lab, own_s, step):
    clock(lab, "s", flags=f'fixedInternalStepSize="{own_s}"', step=f"*reached = V[2] += {own_s}")
    with pytest.raises(ModelError, match=f"step {step}: it reached the time {step * own_s:g}, and was asked"):
        lab.run({"a": "m"})


def test_a_suggested_start_time_is_mentioned(lab):
    clock(lab, "min", experiment='<DefaultExperiment startTime="2"/>')
    assert "a starts at time 0, though its model suggests 120 s" in notes(lab.plan({"a": "m"}))[0]


def part(name="m.c", inside="", attributes=""):
    return f'<SourceFileSet {attributes}><SourceFile name="{name}"/>{inside}</SourceFileSet>'


def define(value):
    return f'<PreprocessorDefinition name="K" value="{value}"/>'


def built(lab, *configurations, version=3, value="K", files=()):
    """The output of a model that is built from sources. A configuration is its attributes and its content."""
    xml = "".join(
        f'<BuildConfiguration modelIdentifier="m" {attributes}>{inside}</BuildConfiguration>'
        for attributes, inside in configurations
    )
    files = dict(files) | {
        "sources/buildDescription.xml": f'<fmiBuildDescription fmiVersion="3.0">{xml}</fmiBuildDescription>',
        "sources/m.c": "int other(void);\n" + source(version, get=f"V[2] = {value}"),
    }
    lab.model("m", [U, Y], version, files=files)
    return lab.run({"a": "m"}, checked=False)["a.y"][0]


@pytest.mark.parametrize("version", [2, 3])
def test_the_configuration_for_this_platform_and_compiler_is_built(lab, version):
    configurations = [
        ('platform="x86_64-windows"', part(inside=define(1))),
        ("", part(inside=define(2))),
        (f'platform="{PLATFORM}"', part(inside=define(3), attributes='compiler="VisualC"')),
        (f'platform="{PLATFORM}"', part(attributes='compiler="gcc" compilerOptions="-DK=4 -march=native"')),
    ]
    assert built(lab, *configurations, version=version) == 4


def test_each_set_of_sources_has_its_own_definitions_and_language(lab):
    other = {
        "sources/sub/other.c": 'extern "C" int other() { delete new int; return K * (__cplusplus / 100); }'
    }
    sets = part(inside=define(1)) + part("sub\\other.c", define(10), 'language="C++11"')
    assert built(lab, ("", sets), value="K + other()", files=other) == 20111


@pytest.mark.parametrize("name", ["other", "libother.a"])
def test_a_library_that_it_brings_is_linked(lab, name):
    lab.compiled("int other(void) { return 6; }", "-c")
    subprocess.run(["ar", "rc", "other.a", "compiled"], cwd=lab.folder, check=True)
    files = {f"binaries/{PLATFORM}/libother.a": (lab.folder / "other.a").read_bytes()}
    assert built(lab, ("", part() + f'<Library name="{name}"/>'), value="other()", files=files) == 6


@pytest.mark.parametrize(
    ("configuration", "words"),
    [
        (('platform="x86_64-windows"', part()), "export it for this platform"),
        (("", part(attributes='compiler="VisualC" compilerOptions="/DK=1"')), "compiler VisualC"),
    ],
)
def test_sources_for_another_platform_or_compiler_are_refused(lab, configuration, words):
    with pytest.raises(Refused, match=words):
        built(lab, configuration)
