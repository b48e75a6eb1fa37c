"""FMUs made on the spot from a few lines of XML and C, and scenarios of them, run without a cluster."""

import os
import re
import subprocess
from pathlib import Path

from support import fmus
from support.fmi import interface, values_of

from convoy.checker import lockstep
from convoy.fmi.probe.describe import unpack
from convoy.reference import plain_loop
from convoy.scenario.read import file
from convoy.scenario.resolve import resolver

PLATFORM = f"{os.uname().machine}-linux"
_HOOKS = ("new", "setup", "start", "get", "set", "step", "event")


def var(name, ref, causality, kind="Float64", inside="", typed="", **attributes):
    """A variable's XML for each FMI version. FMI 2.0 has `typed` and the start on a child."""
    start = attributes.pop("start", None if causality in ("output", "independent", "local") else 0)
    typed += f' start="{start}"' * (start is not None)
    attributes = {"name": name, "valueReference": ref, "causality": causality} | attributes
    if causality.endswith("arameter"):
        attributes.setdefault("variability", "fixed")
    elif kind != "Float64":
        attributes.setdefault("variability", "discrete")
    head = " ".join(f'{key}="{value}"' for key, value in attributes.items())
    old = {"Float64": "Real", "Int32": "Integer"}.get(kind, kind)
    return {
        2: f"<ScalarVariable {head}><{old} {typed}/></ScalarVariable>",
        3: f"<{kind} {head} {typed}>{inside}</{kind}>",
    }


U, Y = var("u", 1, "input"), var("y", 2, "output")
CLOCK = var("tick", 31, "local", "Clock", intervalVariability="triggered")


def source(version, **hooks):
    """`hooks` are statements on the instance `m`; see fmus/tiny.c."""
    assert set(hooks) <= set(_HOOKS)
    code = (fmus.SOURCES / "tiny.c").read_text()
    head = f"#define FMI {version}\n#define NAME(name) fmi{version}##name\n"
    head += "".join(f"#define ON_{name.upper()} {' '.join(hooks.get(name, '').split())}\n" for name in _HOOKS)
    header = (fmus.HEADERS / f"fmi{version}Functions.h").read_text()
    names = re.findall(rf"Export +\w+TYPE +fmi{version}(\w+);", header)
    return head + code + "".join(  # FMPy wants every function
        f"int fmi{version}{name}(void) {{ abort(); }}\n"
        for name in names
        if not re.search(rf"(fmi{version}|NAME\(){name}\b", code)
        and not re.search(rf"ACCESS\({name[3:]},", code.split("#if FMI")[1].split("#else")[version - 2])
    )  # fmt: skip


class Lab:
    """A folder of models of the supplier `s`."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.models = {}

    def model(self, name, variables, version=3, flags="", definitions="", files=None, **hooks):
        """With `files` it has no binary."""
        xml = f"""<fmiModelDescription fmiVersion="{version}.0" modelName="m" guid="g" instantiationToken="g">
            <CoSimulation modelIdentifier="m" {flags}/>{definitions}
            <ModelVariables>{"".join(each[version] for each in variables)}</ModelVariables>
            <ModelStructure/></fmiModelDescription>"""
        if files is None:
            files = {
                f"binaries/{PLATFORM if version == 3 else 'linux64'}/m.so": self.compiled(
                    source(version, **hooks)
                )
            }
        fmu = self.folder / "models" / "s" / f"{name}.fmu"
        fmu.parent.mkdir(parents=True, exist_ok=True)
        fmus.pack(fmu, {"modelDescription.xml": xml} | files)
        self.models[name] = unpack(fmu, self.folder / "unpacked" / name)
        return self.models[name]

    def compiled(self, code, kind="-shared"):
        output = self.folder / "compiled"
        subprocess.run(
            ["cc", kind, "-fPIC", "-xc", "-", "-o", output, "-lm"], input=code.encode(), check=True
        )
        return output.read_bytes()

    def scenario(self, units, wires=(), step=0.1, stop=1, more=""):
        """`units` has each one's model, and after a line break any more TOML for it."""
        text = f"step = {step}\nstop = {stop}\n{more}\n"
        for name, unit in units.items():
            model, _, rest = unit.partition("\n")
            text += f'[units."{name}"]\nmodel = "s/{model}"\n{rest}\n'
        text += "".join(f'[[connections]]\nfrom = "{wire[0]}"\nto = "{wire[1]}"\n' for wire in wires)
        (path := self.folder / "run.toml").write_text(text)
        return path

    def plan(self, *arguments, **keywords):
        (scenario,) = file.load(self.scenario(*arguments, **keywords))
        return resolver.resolve(scenario, [interface(model, "s") for model in self.models.values()])

    def run(self, *arguments, checked=True, **keywords):
        """The reference's columns. Unless told otherwise, the checker's lockstep must give the same."""
        plan = self.plan(*arguments, **keywords)
        rows = values_of(plan, plain_loop.run(plan, {model.sha256: model for model in self.models.values()}))
        columns = {name: [row[name] for row in rows] for name in rows[0]}
        if checked:
            theirs = lockstep.run(self.folder / "run.toml", self.folder / "models", plan.steps + 1)
            assert {name: list(theirs[name]) for name in columns} == columns
        return columns
