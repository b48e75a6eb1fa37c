"""Unpacking FMUs: what is published, and what is refused."""

import random
import stat
import zipfile

import msgspec
import pytest
from support import fmus
from support.fmi import lag, started, take, unit

from convoy.errors import Refused
from convoy.fmi.package import archive
from convoy.fmi.package.model import Model
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import ModelError
from convoy.scenario.model.interface import BaseUnit, Variable
from convoy.scenario.model.plan import Feed

XML = "modelDescription.xml"


@pytest.fixture
def content(tmp_path):
    return fmus.content_of(fmus.build("plain", tmp_path, 3))


def edited(content, *pairs):
    text = content[XML].decode()
    for old, new in pairs:
        assert old in text
        text = text.replace(old, new, 1)
    return content | {XML: text.encode()}


def with_variables(content, xml):
    return edited(content, ("</ModelVariables>", xml + "</ModelVariables>"))


def library_of(content):
    return next(name for name in content if name.endswith(".so"))


def unpacked(tmp_path, content):
    return unpack(fmus.pack(tmp_path / "given.fmu", content), tmp_path / "unpacked")


def refusal(tmp_path, fmu):
    with pytest.raises(Refused) as caught:
        unpack(
            fmu if not isinstance(fmu, dict) else fmus.pack(tmp_path / "given.fmu", fmu),
            tmp_path / "unpacked",
        )
    assert "given.fmu: " in str(caught.value)
    assert not (tmp_path / "unpacked").exists()
    return str(caught.value)


def test_a_variable_that_is_a_memory_address_is_refused(tmp_path, content):
    address = """<Int32 name="view.base.lo" valueReference="20" causality="input" start="0"><Annotations>
        <Annotation type="net.pmsf.osmp" xmlns:o="http://xsd.pmsf.net/OSISensorModelPackaging">
        <o:osmp-binary-variable name="view" role="base.lo"/></Annotation></Annotations></Int32>"""
    assert '"view.base.lo" is a memory address' in refusal(tmp_path, with_variables(content, address))


def test_the_interface_has_units_limits_arrays_and_no_internals(tmp_path, content):
    units = '<UnitDefinitions><Unit name="degC"><BaseUnit K="1" offset="273.15"/></Unit></UnitDefinitions>'
    content = edited(
        content,
        ("<TypeDefinitions>", units + '<TypeDefinitions><Float32Type name="T" unit="degC" min="-3"/>'),
    )
    model = unpacked(tmp_path, with_variables(content, """
        <Float32 name="a.'x y'[1,2]" valueReference="20" causality="input" declaredType="T"
            relativeQuantity="true" start="1" max="INF" description="rise"/>
        <UInt64 name="n" valueReference="21" causality="structuralParameter" start="2"/>
        <UInt8 name="bytes" valueReference="22" causality="input" start="7" max="9">
            <Dimension valueReference="21"/></UInt8>
        <String name="s" valueReference="23" causality="parameter">
            <Dimension start="2"/><Start value="a b"/><Start value=""/></String>
        <Enumeration name="gear" valueReference="24" causality="output" declaredType="Gear"/>
        <Float64 name="secret" valueReference="25"/>
        <Clock name="tick" valueReference="26" causality="output" intervalVariability="triggered"/>
        <Float64 name="sampled" valueReference="27" causality="output" variability="discrete" clocks="26"/>
    """))  # fmt: skip
    kelvin = BaseUnit((0, 0, 0, 0, 1, 0, 0, 0), 1.0, 273.15)
    assert model.inputs[1:] == (
        Variable("a.'x y'[1,2]", "Float32", (), 1, "degC", kelvin, True, 1.0, -3.0, description="rise"),
        Variable("bytes", "UInt8", (2,), 2, start=[7, 7], maximum=9, sized_by=("n",)),
    )
    assert model.outputs[2:] == (
        Variable("gear", "Enumeration", items=(("off", 0), ("reverse", -7), ("drive", 40))),
    )
    assert model.parameters[5:] == (
        Variable("n", "UInt64", start=2),
        Variable("s", "String", (2,), 66, start=["a b", ""]),
    )
    assert model.uses_events
    assert b"secret" not in msgspec.msgpack.encode(model)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(model), type=Model) == model


def test_an_alias_is_the_same_variable_under_another_name(bench, tmp_path, content):
    aliases = (
        ('start="0"></Float64>', 'start="0"><Alias name="v"/></Float64>'),
        (" ></Float64>", '><Alias name="z"/></Float64>'),
    )
    model = unpacked(tmp_path, edited(content, *aliases))
    group = started(bench.group(unit(model, feeds=[Feed("v", 0)], outputs=["y", "z"])))
    assert take(group, [3.0]) == lag([3.0]) * 2
    with pytest.raises(Refused, match='"u" and "v" are one input'):
        bench.group(unit(model, feeds=[Feed("u", 0), Feed("v", 0)]))


@pytest.mark.parametrize("version", [2, 3])
def test_an_fmu_with_only_sources_is_built(bench, version):
    assert take(bench.lag("sources_only", version), [1.0, 2.0]) == lag([1.0, 2.0])


def test_sources_that_insist_on_a_prefix_are_built(bench, tmp_path):
    content = fmus.content_of(fmus.build("sources_only", tmp_path, 3))
    source = b"#undef FMI3_OVERRIDE_FUNCTION_PREFIX\n#define FMI3_FUNCTION_PREFIX model_\n"
    source += content["sources/model.c"]
    model = unpacked(tmp_path, content | {"sources/model.c": source})
    assert model.binary.prefix == "model_"
    assert take(started(bench.group(unit(model))), [1.0]) == lag([1.0])


def test_sources_that_cannot_be_built_are_refused(tmp_path, monkeypatch):
    content = fmus.content_of(fmus.build("sources_only", tmp_path))
    assert "do not compile" in refusal(tmp_path, content | {"sources/model.c": "int int;"})
    assert "outside its sources" in refusal(tmp_path, edited(content, ("model.c", "../../model.c")))
    monkeypatch.setenv("CC", "no-such-compiler")
    assert "install a C compiler" in refusal(tmp_path, content)


@pytest.mark.parametrize(
    ("pairs", "words"),
    [
        (
            [("<CoSimulation", "<ScheduledExecution"), ("</CoSimulation", "</ScheduledExecution")],
            "only scheduled",
        ),
        ([('fmiVersion="3.0"', 'fmiVersion="1.0"')], "FMI 1.0"),
        ([('fmiVersion="3.0"', 'fmiVersion="4.0"')], "4.0"),
        ([("</fmiModelDescription>", "")], "cannot be read"),
        ([('Identifier="model"', 'Identifier="../model"')], "not a file name"),
        ([('start="5"', 'start="five"')], 'line 10: variable "at_step"'),
        ([('name="gain"', 'name="y"')], "same name"),
        ([('valueReference="0"', 'valueReference="-1"')], "out of range"),
        ([('start="0">', 'start="0"><Dimension start="99999999999"/>')], "over 4,194,304 cells"),
        (
            [
                (
                    "<Float64",
                    '<Clock name="c" valueReference="9" causality="input" intervalVariability="fixed"/>'
                    "<Float64",
                )
            ],
            'input clock "c"',
        ),
    ],
)
def test_a_description_that_cannot_work_is_refused(tmp_path, content, pairs, words):
    assert words in refusal(tmp_path, edited(content, *pairs))


def test_another_platforms_binary_is_refused_by_name(tmp_path, content):
    library = content.pop(path := library_of(content))
    assert "x86_64-windows" in refusal(tmp_path, content | {"binaries/x86_64-windows/model.dll": b"MZ"})
    assert "export it for this platform" in refusal(
        tmp_path, content | {path: library[:18] + b"\x15" + library[19:]}
    )
    assert "damaged" in refusal(tmp_path, content | {path: library[:1000]})
    assert "has only other.so" in refusal(
        tmp_path, content | {f"{path.rpartition('/')[0]}/other.so": library}
    )


def test_a_library_that_lacks_a_function_fails_to_load(bench, tmp_path, content):
    path = library_of(content)
    model = unpacked(tmp_path, content | {path: content[path].replace(b"fmi3DoStep", b"fmi3NoStep")})
    with pytest.raises(ModelError, match="does not export fmi3DoStep"):
        bench.group(unit(model))


@pytest.mark.parametrize("name", ["../escaped", "a/../../escaped", "..\\escaped", "{folder}/escaped"])
def test_an_archive_cannot_unpack_outside_its_folder(tmp_path, content, name):
    assert "outside its folder" in refusal(tmp_path, content | {name.format(folder=tmp_path): b"x"})
    assert not (tmp_path / "escaped").exists()


def test_a_link_is_refused(tmp_path, content):
    fmu = fmus.pack(tmp_path / "given.fmu", content)
    link = zipfile.ZipInfo("resources/link")
    link.external_attr = (stat.S_IFLNK | 0o777) << 16
    with zipfile.ZipFile(fmu, "a") as opened:
        opened.writestr(link, "..")
    assert "is a link" in refusal(tmp_path, fmu)


def test_an_archive_that_is_too_large_or_wrongly_packed_is_refused(tmp_path, content, monkeypatch):
    assert "at its top" in refusal(tmp_path, {f"plain/{name}": data for name, data in content.items()})
    assert "No such file" in refusal(tmp_path, tmp_path / "absent" / "given.fmu")
    monkeypatch.setattr(archive, "MOST_BYTES", 1000)
    assert "unpacks to more than" in refusal(tmp_path, content)


def test_an_archive_from_windows_is_read(tmp_path, content):
    windows = {name.replace("/", "\\"): data for name, data in content.items()}
    assert unpacked(tmp_path, windows | {XML: content[XML].decode().encode("utf-16")}).inputs[0].name == "u"


def test_a_folder_that_holds_something_is_left_alone(tmp_path):
    fmu = fmus.build("plain", tmp_path)
    with pytest.raises(Refused, match="not empty"):
        unpack(fmu, tmp_path)
    assert fmu.exists()


def test_any_damage_is_refused_or_harmless(tmp_path, content):
    good = fmus.pack(tmp_path / "given.fmu", content).read_bytes()
    rng, refused = random.Random(1), 0
    for attempt in range(300):
        for data in (archived := bytearray(good), xml := bytearray(content[XML])):
            at = rng.choice([rng.randrange(len(data)), len(data) - rng.randrange(1, 300)])
            data[at : at + rng.choice([1, 1, 1, 9, 10**6])] = bytes(
                [rng.choice([rng.randrange(256), *b"-9x"])]
            )
        (tmp_path / "given.fmu").write_bytes(archived)
        if attempt % 2:
            fmus.pack(tmp_path / "given.fmu", content | {XML: bytes(xml)})
        try:
            unpack(tmp_path / "given.fmu", tmp_path / str(attempt))
        except Refused:
            refused += 1
    assert refused > 100
