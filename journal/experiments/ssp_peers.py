# Runs at commit 572dd92, where it is bench/ssp_peers.py.
"""Imports SSP systems, runs them on a fleet, and compares the results with other tools' runs of them.

    pip install libcosimpy ecospy      # and OMSimulator 2.1 on the PATH
    python bench/ssp_peers.py SYSTEM... [--step S] [--steps N]

A SYSTEM is an .ssp package, or an .ssd file whose FMUs are where it says. Each gets a supplier of its own.
Only libcosim both initialises and steps as Convoy does. FMPy reads no parameter binding or transformation.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

import numpy as np
from convoy import Client
from convoy.errors import Refused
from convoy.scenario.ssp.importer import import_ssp
from lxml import etree
from support import convoy

PEER_LIMIT_S = 120
CLOSE = 1e-6
OMS_ANNOTATION = """<ssd:Annotations xmlns:ssd="http://ssp-standard.org/SSP1/SystemStructureDescription"
    xmlns:ssc="http://ssp-standard.org/SSP1/SystemStructureCommon"
    xmlns:oms="https://raw.githubusercontent.com/OpenModelica/OMSimulator/master/schema/oms.xsd">
    <ssc:Annotation type="org.openmodelica"><oms:Annotations><oms:SimulationInformation>{}
    </oms:SimulationInformation></oms:Annotations></ssc:Annotation></ssd:Annotations>"""
OMS_MASTER = '<oms:FixedStepMaster description="oms-ma" stepSize="0.001" relativeTolerance="1e-6"/>'
OMS_SOLVER = """<oms:VariableStepSolver description="cvode" absoluteTolerance="1e-8" relativeTolerance="1e-8"
    minimumStepSize="1e-14" maximumStepSize="1e-4" initialStepSize="1e-8"/>"""
OMS_SCRIPT = """
oms_importFile("{package}")
oms_setResultFile("model", "")
oms_setFixedStepSize("model", {step_s})
oms_setStopTime("model", 2 * {steps} * {step_s})
assert(oms_instantiate("model") < 3 and oms_initialize("model") < 3)
for step = 1, {steps} do
    assert(oms_stepUntil("model", step * {step_s}) < 3)
    for _, path in ipairs({{ {paths} }}) do
        local value, status = oms_getReal(path)
        assert(status < 3)
        print(string.format("=%.17g", value))
    end
end
"""


def libcosim(folder, names, step_s, steps):
    from libcosimpy.CosimExecution import CosimExecution
    from libcosimpy.CosimObserver import CosimObserver

    execution = CosimExecution.from_ssp_file(str(folder), round(step_s * 1e9))
    observer = CosimObserver.create_last_value()
    execution.add_observer(observer)
    places = {}
    for slave in execution.slave_infos():
        for variable in execution.slave_variables(slave.index):
            places[f"{slave.name.decode()}.{variable.name.decode()}"] = slave.index, [variable.reference]
    found = {name: [] for name in names if name in places}
    for _ in range(steps):
        if not execution.step():
            raise SystemExit("a step failed")
        for name, values in found.items():
            values += observer.last_real_values(*places[name])
    return found


def ecos(folder, names, step_s, steps):
    from ecospy import EcosSimulation

    found = {name: [] for name in names}
    sets = re.findall(r'ParameterSet[^>]* name="([^"]+)"', _texts(folder))
    with EcosSimulation(step_s, str(folder)) as simulation:
        if not simulation.init(parameter_set=sets[0] if sets else None):
            raise SystemExit("it did not initialise")
        for _ in range(steps):
            simulation.step()
            for name, values in found.items():
                values.append(simulation.get_real(name.replace(".", "::", 1)))
    return found


def fmpy_ssp(folder, names, step_s, steps):
    import fmpy.ssp.ssd
    from fmpy.ssp.simulation import simulate_ssp

    package = shutil.make_archive(str(folder.with_name("package")), "zip", folder)
    fmpy.ssp.ssd.validate_tree = lambda *_: None  # few real files pass its schema
    table = simulate_ssp(package, stop_time=(steps + 0.5) * step_s, step_size=step_s)
    return {name: table[name][:steps].tolist() for name in names if name in table.dtype.names}


def omsimulator(folder, names, step_s, steps):
    """Version 2.1 wants plain names, and its own annotation on each system. A copy gets those."""
    copy = Path(shutil.copytree(folder, folder.with_name("annotated"), dirs_exist_ok=True))
    tree = etree.parse(copy / "SystemStructure.ssd")
    top, *inner = tree.iterfind(".//{*}System")
    tree.getroot().attrib.update({"name": "model", "version": "1.0"})
    top.set("name", "root")
    etree.strip_elements(tree, "{*}SystemGeometry", "{*}GraphicalElements")
    for system in (top, *inner):
        if system.find("{*}Annotations//{*}SimulationInformation") is None:
            system[:] = [child for child in system if child is not system.find("{*}Annotations")]
            system.append(
                etree.fromstring(OMS_ANNOTATION.format(OMS_MASTER if system is top else OMS_SOLVER))
            )
    tree.write(copy / "SystemStructure.ssd")
    package = Path(shutil.make_archive(str(copy), "zip", copy)).rename(copy.with_suffix(".ssp"))
    units = {}
    for component in tree.iterfind(".//{*}Component"):
        path = [each.get("name") for each in (component, *component.iterancestors("{*}System"))][-2::-1]
        units["_".join(path)] = ".".join(path)
    paths = [f'"model.root.{units[name.partition(".")[0]]}.{name.partition(".")[2]}"' for name in names]
    script = OMS_SCRIPT.format(package=package, step_s=step_s, steps=steps, paths=", ".join(paths))
    copy.with_suffix(".lua").write_text(script)
    command = ["OMSimulator", "--ignoreInitialUnknowns=true", copy.with_suffix(".lua")]
    done = subprocess.run(command, capture_output=True, text=True, cwd=copy)
    lines = (done.stdout + done.stderr).splitlines()
    values = [float(line[1:]) for line in lines if line.startswith("=")]
    if len(values) < steps * len(names):
        raise SystemExit(" ".join(line for line in lines if line.startswith("error")) or "it crashed")
    return {name: values[place :: len(names)] for place, name in enumerate(names)}


PEERS = {"OMSimulator": omsimulator, "libcosim": libcosim, "Ecos": ecos, "FMPy": fmpy_ssp}


def _texts(folder):
    return "".join(path.read_text(errors="replace") for path in sorted(folder.rglob("*.ss[dv]")))


def unpack(system, folder):
    """A folder with SystemStructure.ssd, whose FMUs are all inside it."""
    if system.suffix == ".ssp":
        with zipfile.ZipFile(system) as package:
            package.extractall(folder)
        return
    shutil.copytree(system.parent, folder)
    text = system.read_text()
    for source in set(re.findall(r'source="(\.\./[^"]*\.fmu)"', text)):
        shutil.copy(system.parent / source, folder)
        text = text.replace(source, Path(source).name)
    (folder / "SystemStructure.ssd").write_text(text)


def verdict(peer, folder, ours, step_s):
    """A peer runs in a process of its own, as FMUs and tools may crash."""
    answer = folder.with_name("answer.json")
    answer.unlink(missing_ok=True)
    steps = len(next(iter(ours.values())))
    question = json.dumps([peer, str(folder), list(ours), step_s, steps, str(answer)])
    try:
        done = subprocess.run(
            [sys.executable, __file__, "--peer"],
            input=question, capture_output=True, errors="replace", cwd=folder, timeout=PEER_LIMIT_S,
        )  # fmt: skip
    except subprocess.TimeoutExpired:
        return f"takes over {PEER_LIMIT_S} s"
    if not answer.exists():
        return f"fails: {(done.stderr.strip().splitlines() or [done.returncode])[-1]}"[:300]
    theirs = {name: np.array(values, float) for name, values in json.loads(answer.read_text()).items()}
    gaps = {
        name: np.abs(values - ours[name]).max() / (np.abs([values, ours[name]]).max() or 1)
        for name, values in theirs.items()
        if values.tobytes() != ours[name].tobytes()
    }
    text = f"{len(theirs) - len(gaps)} of {len(theirs)} signals have the same bits"
    if gaps:
        name = max(gaps, key=gaps.get)
        row = int(np.argmax(np.abs(theirs[name] - ours[name])))
        text += f", and {sum(gap < CLOSE for gap in gaps.values())} more are within {CLOSE:g} of their size"
        text += f"; {name} is off by {gaps[name]:.1e} (step {row + 1}: {ours[name][row]:.9g} here,"
        text += f" {theirs[name][row]:.9g} there; at the end {ours[name][-1]:.9g} and {theirs[name][-1]:.9g})"
    return text


def compare(client, system, supplier, folder, options):
    models = client.models().models
    stop_s = options.step * options.steps
    imported = import_ssp(system, models, supplier=supplier, step_s=options.step, stop_s=stop_s)
    for note in imported.notes:
        print(f"  note: {note}")
    (scenario := folder.with_name(f"{supplier}.toml")).write_text(imported.toml)
    (run,) = client.wait(client.submit(scenario))
    if run.error:
        raise Refused(run.error)
    table = client.result(run).table()
    ours = {f.name: table[f.name].to_numpy()[1:] for f in table.schema if f.type == "double"}
    del ours["time"]
    for peer in options.peer or PEERS:
        print(f"  {peer}: {verdict(peer, folder, ours, options.step)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", type=Path)
    parser.add_argument("--step", type=float, default=1e-4, help="seconds")
    parser.add_argument("--peer", action="append", choices=PEERS)
    parser.add_argument("--steps", type=int, default=1000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="convoy-bench-") as scratch:
        work, suppliers = Path(scratch), {f"s{index}": path for index, path in enumerate(options.systems)}
        for name, system in suppliers.items():
            unpack(system, work / name / "system")
            (work / name / "models").mkdir()
            for fmu in (work / name / "system").rglob("*.fmu"):
                shutil.copy(fmu, work / name / "models")
        entry = '[suppliers.{0}]\nhosts = 1\nround_trip_ms = 0\nmodels = "{0}/models"\n'
        (work / "fleet.toml").write_text("".join(map(entry.format, suppliers)))
        try:
            convoy("fleet", "up", work / "fleet.toml", "--dir", work / "fleet")
            with Client(work / "fleet" / "profile.toml") as client:
                for name, system in suppliers.items():
                    print(system)
                    try:
                        compare(client, system, name, work / name / "system", options)
                    except Refused as error:
                        print(f"  Convoy: {error}")
        finally:
            convoy("fleet", "down", "--dir", work / "fleet")


def serve_as_peer():
    peer, folder, names, step_s, steps, answer = json.load(sys.stdin)
    Path(answer).write_text(json.dumps(PEERS[peer](Path(folder), names, step_s, steps)))


if __name__ == "__main__":
    serve_as_peer() if sys.argv[1:] == ["--peer"] else main()
