"""Hosts on which a model gives other bits are other platforms."""

import json
import shutil

import pytest
from msgspec.structs import replace
from support import toys
from support.lab import U, Y
from support.stepping import World
from support.waiting import until

from convoy.errors import Refused
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.sandbox.host_libraries import Conduct
from convoy.scenario.model.platforms import agree
from convoy.scenario.resolve.resolver import resolve

LATE = ["double density(double t) { return t; }", "double density(double t) { return t > 50 ? 0 : t; }"]


def platform(lab, name):
    listed = json.loads(lab.convoy("models", "--json").stdout)["models"]
    return next((each["platform"] for each in listed if each["name"].endswith(name)), None)


def test_a_platform_follows_libraries_and_first_rows_and_nothing_else(lab, monkeypatch):
    """The libraries differ only long after the probe's last step."""
    first, second = (lab.compile(code, "libprops.so") for code in LATE)
    library = lab.write("system/libprops.so", first)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library.parent))
    lab.fmu("linked", [Y], link=["-L.", "-lprops"], top="double density(double);", step="R[2] = density(t);")
    lab.fmu("loading", [Y], top="#include <dlfcn.h>", new='dlopen("libprops.so", RTLD_NOW);')
    lab.fmu("reading", [Y], step='R[2] = getenv("COOLANT") != 0;')
    lab.fmu("plain", [U, Y], step="R[2] += h;")
    lab.up()
    before = {name: platform(lab, name) for name in ("linked", "loading", "reading", "plain")}

    def changed():
        now = {name: platform(lab, name) for name in before}
        return {name for name in before if now[name] != before[name]}

    lab.write("system/new", second).replace(library)
    until(lambda: changed() == {"linked", "loading"}, 90)
    lab.fleet("kill", "s-1")
    lab.write("system/new", first).replace(library)
    shutil.rmtree(lab.dir / "nodes/s-1/data/models")
    lab.fleet("start", "s-1")
    until(lambda: not changed(), 90)
    lab.fleet("kill", "s-1")
    monkeypatch.setenv("COOLANT", "glycol")
    lab.fleet("start", "s-1")
    until(lambda: changed() == {"reading"}, 90)
    machine = before["plain"].rsplit("/", 1)[0]
    assert lab.run({"a": ("plain", f'platform = "{machine}"')})["a.y"][-1] == pytest.approx(1)


def world_of(*platforms):
    world = World()
    world.supplier("ash", hosts=len(platforms))
    for host, name in zip(world.hosts.values(), platforms, strict=True):
        host.interface = replace(host.interface, platform=name)
    world.supplier("birch")
    world.run(2)
    return world


@pytest.mark.parametrize(
    ("pinned", "hosts"), [("m", {"ash-1", "ash-2", "ash-3"}), ("m/a/x", {"ash-1", "ash-3"}), ("m/b", set())]
)
def test_a_run_goes_to_the_hosts_that_agree_with_its_pin(pinned, hosts):
    world = world_of("m/a/x", "m/a/y", "m/a")
    interfaces = [replace(toys.interface("ash"), platform=pinned), toys.interface("birch")]
    plan = resolve(toys.ring(["ash", "birch"], 10), interfaces)
    (group,) = (group for group in plan.groups if group.supplier == "ash")
    assert {host.name for host in world.masters.hosts.candidates(group)} == hosts


@pytest.mark.parametrize(
    ("other", "agrees"),
    [
        ("m/a@y:1", True),
        ("m/a", True),
        ("m/a@z:2", True),
        ("m/a@y:2", False),
        ("m/b@z:1", False),
        ("m/a/c@z:1", False),
    ],
)
def test_first_rows_count_only_if_they_are_of_the_same_outputs(other, agrees):
    assert agree("m/a@y:1", other) == agree(other, "m/a@y:1") == agrees


def test_a_pin_is_never_made_vaguer():
    def pinned(pin, offered):
        scenario = toys.ring(["ash"], 10)
        units = {name: replace(unit, platform=pin) for name, unit in scenario.units.items()}
        plan = resolve(replace(scenario, units=units), [replace(toys.interface("ash"), platform=offered)])
        return plan.groups[0].spec.units[0].platform

    assert pinned("m", "m/a/x") == pinned("m/a/x", "m/a") == "m/a/x"
    with pytest.raises(Refused, match="not offered on the platform"):
        pinned("m/a", "m/ab")


def test_the_probes_first_rows_are_those_of_earlier_releases(lab):
    """Or every run that pins a platform would stall after an upgrade."""
    model = unpack(lab.fmu("lag", [U, Y], step="R[2] += h * (float) R[1];"), lab.folder / "unpacked")
    assert probe(model).conduct == Conduct({"y": 2303841652}, {})
