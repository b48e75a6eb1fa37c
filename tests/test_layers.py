"""Imports point down the layers. That brokers and customers cannot import model code is part of promise 4."""

import ast
import gc
import graphlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

import convoy

ROOT = Path(convoy.__file__).parent
BASE = {"capabilities", "errors", "file_io", "shares", "spare_room", "text", "scenario", "wire"}
MAY_IMPORT = {
    "scenario": {"capabilities", "errors", "text"},
    "wire": {"capabilities", "errors", "file_io", "text", "scenario"},
    "fmi": BASE,
    "objects": {"text"},
    "vault": BASE | {"objects"},
    "log": BASE,
    "within": BASE,
    "master": BASE | {"within"},
    "broker": BASE | {"log", "master", "objects"},
    "host": BASE | {"fmi", "vault", "objects"},
    "judge": BASE,
    "client": BASE,
    "examples": BASE,
    "reference": BASE | {"client", "fmi", "within"},
    "checker": set(),
    "fleet": BASE | {"checker", "client", "examples", "fmi", "host", "broker", "objects", "reference"},
    "web": BASE | {"client", "judge"},
}
INPUT_AND_OUTPUT = {"asyncio", "socket", "time", "os", "sqlite3", "threading", "subprocess"}


@pytest.fixture(scope="module", autouse=True)
def no_garbage():
    """On Python 3.11, `ast.parse` fails if pytest meanwhile reports a finalizer that an earlier test left."""
    gc.collect()


def imports(package):
    for path in (ROOT / package).rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                yield from ((path, alias.name) for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{path} has a relative import"
                yield from ((path, f"{node.module}.{alias.name}") for alias in node.names)


def test_every_package_has_a_layer():
    assert {path.parent.name for path in ROOT.glob("*/__init__.py")} == {*MAY_IMPORT, "cli"}


@pytest.mark.parametrize("package", MAY_IMPORT)
def test_imports_point_down(package):
    allowed = MAY_IMPORT[package] | {package}
    upward = [
        f"{path.relative_to(ROOT)}: {name}"
        for path, name in imports(package)
        if name.startswith("convoy.") and name.split(".")[1] not in allowed
    ]
    assert upward == []


@pytest.mark.parametrize("package", ["broker", "host", "fmi", "scenario", "wire", "client", "cli"])
def test_imports_point_down_the_folders_that_a_package_lists(package):
    home = ROOT / package
    listed = re.findall(r"^    ([\w/]+)  ", (home / "__init__.py").read_text(), re.MULTILINE)
    folders = [home, *(home / name for name in listed)]
    folders.sort(key=lambda folder: folder.name != "commands")  # those are above the service too
    assert set(folders) == {path.parent for path in home.rglob("__init__.py")}
    upward = []
    for path, name in imports(package):
        if name.startswith(f"convoy.{package}.") and "._native" not in name:
            target = next(each for each in ROOT.parent.joinpath(*name.split(".")).parents if each in folders)
            if folders.index(target) < folders.index(path.parent):
                upward.append(f"{path.relative_to(ROOT)}: {name}")
    assert upward == []


@pytest.mark.parametrize("package", ["log", "master", "within"])
def test_protocol_logic_has_no_clock_and_does_no_input_or_output(package):
    assert [
        f"{path}: {name}" for path, name in imports(package) if name.split(".")[0] in INPUT_AND_OUTPUT
    ] == []


@pytest.mark.parametrize(
    ("module", "unwanted"),
    [
        ("convoy.host.workers.fork_server", {"numpy", "fmpy", "asyncio", "cryptography"}),
        ("convoy.host.main", {"numpy", "fmpy", "convoy.fmi.run.group"}),
        ("convoy.broker.service", {"fmpy", "convoy.fmi", "convoy.vault"}),
    ],
)
def test_processes_stay_lean(module, unwanted):
    script = f"import sys, {module}; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert unwanted & set(loaded.split()) == set()


def test_no_module_imports_itself_by_any_way_round_not_even_for_types():
    modules = {
        ".".join(path.relative_to(ROOT.parent).with_suffix("").parts): path for path in ROOT.rglob("*.py")
    }
    graph = {path: set() for path in modules.values()}
    for path, name in imports(""):
        if imported := modules.get(name) or modules.get(name.rpartition(".")[0]):
            graph[path].add(imported)
    graphlib.TopologicalSorter(graph).prepare()  # raises CycleError, which names the circle
    assert any(graph.values())


def test_the_exact_core_imports_no_host_copy_or_clock():
    inside = [name for _, name in imports("master/exact") if name.startswith("convoy.master.")]
    assert {name.split(".")[2] for name in inside} == {"exact", "runlog"}
