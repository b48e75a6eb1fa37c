"""FMUs that the tests build from the C sources in fmus/: `build(name, folder)` gives the .fmu file.

`echo` has an input `T_in`, an output `T_out` and a parameter `T_start` for each type T of its FMI version.
Every name in QUIRKS is a lag with the input `u`, the outputs `y` and `count` (the step), the parameters
`gain`, `y0`, `at_step`, `limit` and `path`, and one habit. `python` is the same lag, made by PythonFMU.
"""

import functools
import re
import subprocess
import sys
import tempfile
import zipfile
from importlib.resources import files
from os import uname
from pathlib import Path
from typing import NamedTuple

SOURCES = Path(__file__).with_suffix("")
HEADERS = Path(str(files("fmpy") / "c-code"))

QUIRKS = {
    "plain": "none",
    "feedthrough": "y starts at y0 + gain * u",
    "slow": "a step takes 5 ms",
    # At step `at_step` (5 unless set; -1 for never), or whenever |u| is over `limit`:
    "crash": "a segmentation fault",
    "abort": "calls abort",
    "exit": "calls exit",
    "hang": "sleeps for ever",
    "spin": "computes for ever",
    "spin_over_limit": "the same, but never for `at_step`, so that a host's probe of it ends",
    "error": "logs `secret_state is out of range` and returns Error",
    "fatal": "returns Fatal",
    "discard": "returns Discard",
    "terminate": "asks to end the run",
    "nan": "y is NaN",
    "rounds_up": "changes the rounding mode, and leaves it",
    "events": "FMI 3.0: has a clock, and an event that raises y' by 1",
    "early_return": "FMI 3.0: returns halfway; count grows by 1000 if it is given the rest",
    # Always:
    "resets_at_setup": "FMI 2.0: SetupExperiment resets its parameters, as 20-sim's does",
    "fixed_at_setup": "FMI 2.0: refuses parameters after SetupExperiment",
    "crash_at_start": "aborts in initialisation mode",
    "global_gain": "keeps the gain in a global",
    "singleton": "keeps the gain in a symbol that the loader merges across copies",
    "bundled": "keeps the gain in a second library, which changes the rounding mode as it is loaded",
    "random": "draws from rand()",
    "threads": "starts and joins a thread in each step",
    "thread_pool": "keeps a thread",
    "reads_file": "reads the next byte of `path` in each step",
    "writes_file": "appends each step's number to `path`",
    "maps_file": "counts its steps in a shared mapping of `path`",
    "allocates": "maps and unmaps memory in each step",
    "leaks": "keeps its state in a heap block, and allocates a new one in each step",
    "large": "wanders through 8 MB of state",
    "prints": "prints 50 kB and logs a warning in each step",
    "blocks_in_terminate": "never returns from Terminate",
    "unrepeatable": "its results depend on the process id",
    "stateless": "does not declare state serialisation",
    "restores_wrongly": "leaves a counter out of its state",
    "forgets_when_open": "the same, but the counter runs only while u is over 100",
    "fails_when_open": "its output is NaN once u is over 100",
    "restores_late": "accepts a state only once initialised",
    "crash_in_restore": "aborts when given a state",
    "sources_only": "has no binary",
}
ECHO_TYPES = {
    2: ["Float64", "Int32", "Boolean", "String", "Enumeration"],
    3: [
        "Float64", "Float32", "Int8", "Int16", "Int32", "Int64", "UInt8", "UInt16", "UInt32", "UInt64",
        "Boolean", "String", "Binary", "Enumeration", "Matrix", "Names",
    ],
}  # fmt: skip
_ARRAYS = {"Matrix": ("Float64", (2, 3)), "Names": ("String", (2,))}
_SETTABLE = {
    "input": "INITIALISING|STEPPING",
    "parameter": "INSTANTIATED",
    "structuralParameter": "CONFIGURING",
}


class _Variable(NamedTuple):
    name: str
    causality: str
    type: str = "Float64"
    start: object = None
    shape: tuple[int, ...] = ()


def build(name: str, folder: Path, version: int | None = None, file_name: str | None = None) -> Path:
    """Writes `folder/NAME.fmu`. The FMI version is 2 unless given, or the model needs 3."""
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{file_name or name}.fmu"
    if name == "python":
        return _build_python(path)
    if name != "echo" and name not in QUIRKS:
        raise KeyError(name)
    version = version or (3 if name in ("events", "early_return") else 2)
    source = "echo" if name == "echo" else "quirky"
    content = {"modelDescription.xml": _description(name, source, version), "resources/quirk": name}
    if name == "sources_only":
        content |= {f"sources/{file}": text for file, text in _sources(source, version).items()}
        if version == 3:
            content["sources/buildDescription.xml"] = _BUILD_DESCRIPTION
    else:
        platform = "linux64" if version == 2 and uname().machine == "x86_64" else f"{uname().machine}-linux"
        libraries = _compile(source, version, name if name in ("bundled", "singleton") else "usual")
        content |= {f"binaries/{platform}/{file}": data for file, data in libraries.items()}
    return pack(path, content)


def pack(path: Path, content: dict) -> Path:
    """The same content always gives the same bytes."""
    with zipfile.ZipFile(path, "w") as archive:
        for name, data in content.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return path


def content_of(fmu: Path) -> dict[str, bytes]:
    with zipfile.ZipFile(fmu) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def _variables(source: str, version: int) -> list[_Variable]:
    if source == "quirky":
        return [
            _Variable("u", "input", start=0),
            _Variable("y", "output"),
            _Variable("count", "output", "Int32"),
            _Variable("gain", "parameter", start=1),
            _Variable("y0", "parameter", start=0),
            _Variable("at_step", "parameter", "Int32", 5),
            _Variable("limit", "parameter" if version == 2 else "structuralParameter", start=1e300),
            _Variable("path", "parameter", "String", "quirky.dat"),
        ]
    variables = []
    for name in ECHO_TYPES[version]:
        kind, shape = _ARRAYS.get(name, (name, ()))
        start = "" if kind in ("String", "Binary") else 0
        variables += [
            _Variable(f"{name}_in", "input", kind, start, shape),
            _Variable(f"{name}_out", "output", kind, None, shape),
            _Variable(f"{name}_start", "parameter", kind, start, shape),
        ]
    return variables


def _sources(source: str, version: int) -> dict[str, str]:
    variables = _variables(source, version)
    names = [v.name + "_" * (v.name == "y0") for v in variables]  # y0 is a Bessel function
    counts = [functools.reduce(int.__mul__, v.shape, 1) for v in variables]
    setters = {
        "Float64": "REAL({}) = {};",
        "Int32": "INTEGER({}) = {};",
        "String": 'strcpy(TEXT({}).bytes, "{}");',
    }
    starts = [setters[v.type].format(n, v.start) for n, v in zip(names, variables, strict=True) if v.start]
    runtime = (SOURCES / "runtime.h").read_text()
    declared = re.findall(rf"FMI{version}_Export +\w+TYPE +fmi{version}(\w+);", _header(version))
    accessed = {
        verb + kind for verb in ("Get", "Set") for kind in re.findall(r"(?:NUMBER|ACCESS)\((\w+)", runtime)
    }
    unused = [
        name
        for name in declared
        if name not in accessed and not re.search(rf"(fmi{version}|\(|, ){name}\b", runtime)
    ]
    generated = f"""
        #define FMI {version}
        enum {{ {", ".join(names)}, VARIABLE_COUNT, MOST_ELEMENTS = {max(*counts, 2)} }};
        static const int COUNTS[] = {{ {", ".join(map(str, counts))} }};
        #define SETTABLE ((int[]){{ {", ".join(_SETTABLE.get(v.causality, "0") for v in variables)} }})
        #define SET_STARTS {" ".join(starts)}
        #define UNUSED_FUNCTIONS {" ".join(f"UNUSED(fmi{version}{name})" for name in unused)}
    """
    return {"model.c": (SOURCES / f"{source}.c").read_text(), "runtime.h": runtime, "variables.h": generated}


def _header(version: int) -> str:
    return (HEADERS / f"fmi{version}Functions.h").read_text()


@functools.cache
def _compile(source: str, version: int, variant: str) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        for name, text in _sources(source, version).items():
            (folder / name).write_text(text)
        cc = ["cc", "-shared", "-fPIC", "-O1", "-frounding-math", f"-I{HEADERS}"]
        extra = []
        if variant == "bundled":
            gain = [SOURCES / "gain.c", "-Wl,-soname,libgain.so", "-o", "libgain.so", "-lm"]
            subprocess.run([*cc, *gain], cwd=folder, check=True)
            extra = ["-L.", "-lgain", "-Wl,-rpath,$ORIGIN"]
        command = [*cc, f"-D{variant.upper()}", "model.c", "-o", "model.so", "-lm", "-pthread", *extra]
        subprocess.run(command, cwd=folder, check=True)
        return {path.name: path.read_bytes() for path in sorted(folder.glob("*.so"))}


_BUILD_DESCRIPTION = """<fmiBuildDescription fmiVersion="3.0"><BuildConfiguration modelIdentifier="model">
<SourceFileSet><SourceFile name="model.c"/></SourceFileSet></BuildConfiguration></fmiBuildDescription>"""
_ITEMS = '<Item name="off" value="0"/><Item name="reverse" value="-7"/><Item name="drive" value="40"/>'


def _description(name: str, source: str, version: int) -> str:
    variables = _variables(source, version)
    element = _element2 if version == 2 else _element3
    elements = [element(reference, variable) for reference, variable in enumerate(variables)]
    outputs = [reference for reference, variable in enumerate(variables) if variable.causality == "output"]
    state = "false" if name == "stateless" else "true"
    if version == 2:
        token = "guid"
        interface = f'canGetAndSetFMUstate="{state}" canSerializeFMUstate="{state}">'
        interface += '<SourceFiles><File name="model.c"/></SourceFiles>' * (name == "sources_only")
        types = f'<SimpleType name="Gear"><Enumeration>{_ITEMS}</Enumeration></SimpleType>'
        structure = "<Outputs>" + "".join(f'<Unknown index="{r + 1}"/>' for r in outputs) + "</Outputs>"
    else:
        token = "instantiationToken"
        interface = f'canGetAndSetFMUState="{state}" canSerializeFMUState="{state}" hasEventMode="true">'
        types = f'<EnumerationType name="Gear">{_ITEMS}</EnumerationType>'
        structure = "".join(f'<Output valueReference="{reference}"/>' for reference in outputs)
        elements.append('<Float64 name="time" valueReference="1000" causality="independent"/>')
        if name == "events":
            elements.append('<Clock name="tick" valueReference="1001" intervalVariability="triggered"/>')
    lines = [
        f'<fmiModelDescription fmiVersion="{version}.0" modelName="{name}" {token}="{{test}}">',
        f'<CoSimulation modelIdentifier="model" {interface}</CoSimulation>',
        f"<TypeDefinitions>{types}</TypeDefinitions>",
        "<ModelVariables>",
        *elements,
        "</ModelVariables>",
        f"<ModelStructure>{structure}</ModelStructure>",
        "</fmiModelDescription>",
    ]
    return "\n".join(lines)


def _attributes(reference: int, variable: _Variable) -> tuple[str, str]:
    """Those of the variable, and those of its type."""
    variability = "continuous" if variable.type.startswith("Float") else "discrete"
    if variable.causality not in ("input", "output"):
        variability = "fixed"
    return (
        f'name="{variable.name}" valueReference="{reference}" causality="{variable.causality}" '
        f'variability="{variability}"',
        'declaredType="Gear"' * (variable.type == "Enumeration"),
    )


def _element2(reference: int, variable: _Variable) -> str:
    common, typed = _attributes(reference, variable)
    tag = {"Float64": "Real", "Int32": "Integer"}.get(variable.type, variable.type)
    start = "" if variable.start is None else f'start="{variable.start}"'
    return f"<ScalarVariable {common}><{tag} {typed} {start}/></ScalarVariable>"


def _element3(reference: int, variable: _Variable) -> str:
    common, typed = _attributes(reference, variable)
    children = "".join(f'<Dimension start="{size}"/>' for size in variable.shape)
    if variable.start is not None and variable.type in ("String", "Binary"):
        children += f'<Start value="{variable.start}"/>'
    elif variable.start is not None:
        typed += f' start="{variable.start}"'
    return f"<{variable.type} {common} {typed}>{children}</{variable.type}>"


def _build_python(path: Path) -> Path:
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "pythonfmu", "build", "-f", SOURCES / "python_lag.py", "-d", folder]
        subprocess.run([*command, "--no-external-tool", "--handle-state", "--serialize-state"], check=True)
        path.write_bytes(Path(folder, "PythonLag.fmu").read_bytes())
    return path
