"""What a loop's status says of why it is no faster."""

import math
import zlib
from array import array

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.master.scouts import diagnosis, scouting
from convoy.scenario.model.interface import Variable
from convoy.wire.messages.stepping import Scouted

SUPPLIERS = ["ash", "birch", "cedar"]


class Lag(toys.Toy):
    """Follows its Float64 input. One with the `x0` 1000, which is u1, does so by `twist`."""

    twist = staticmethod(lambda value: value)

    def __post_init__(self):
        self.value = 10.0

    def read(self):
        value = self.twist(self.value) if self.parameters["x0"] == 1000 else self.value
        return {"x": array("q", array("d", [value]).tobytes())[0], "switch": int(value * 1000)}

    def step(self, k):
        (a,) = array("d", array("q", [self.inputs["a"]]).tobytes())
        self.value += (1 + math.sin(k / 30) + 0.9 * (a or self.inputs["b"] / 1000) - self.value) / 50


def noisy(value):
    return value + 1e-9 * zlib.crc32(array("d", [value])) / 2**32


def ring():
    return toys.ring(SUPPLIERS, 10**6)


def loop_after(monkeypatch, scenario, twist=None, seconds=20):
    monkeypatch.setattr(toys, "Toy", Lag)
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 256 * 40)  # toys are slow
    if twist:
        monkeypatch.setattr(Lag, "twist", staticmethod(twist))
    world = World()
    for name, trip_s in zip(SUPPLIERS, [0.04, 0.04, 0.08], strict=True):
        world.supplier(name, hosts=1, round_trip_s=trip_s, exact_state=False)
    world.run(2)
    log = world.submit(scenario)
    world.run(seconds)
    return log.status().loops[0]


def test_a_smooth_loop_stops_at_last_bits_and_tells_its_signals_sizes(monkeypatch):
    loop = loop_after(monkeypatch, ring())
    assert (loop.limit.cause, loop.limit.stop.signal) == ("last bits", f"{loop.limit.units[0]}.x")
    assert max(loop.stops.values()) == loop.stops[loop.limit.stop.signal] == loop.limit.stop.share
    assert loop.exponents == {"u0.x": 4, "u1.x": 4, "u2.x": 4}


def test_a_young_loop_names_nothing(monkeypatch):
    assert loop_after(monkeypatch, ring(), seconds=1.5).limit is None


def test_noise_is_blamed_on_the_unit_that_makes_it_and_not_on_the_farthest(monkeypatch):
    limit = loop_after(monkeypatch, ring(), noisy).limit
    assert (limit.cause, limit.supplier, limit.units, limit.stop.signal) == ("noise", "birch", ["u1"], "u1.x")


def test_noise_behind_a_fine_resolution_is_not_blamed_on_the_farthest_supplier(monkeypatch):
    def typed(name, kind, start):
        return Variable(name, "Float64" if name in ("a", "x") else kind, start=start)

    monkeypatch.setattr(toys, "Variable", typed)
    limit = loop_after(monkeypatch, replace(ring(), resolutions={"*.a": 1e-12}), noisy).limit
    assert (limit.cause, limit.stop.cause) == ("resolution", "resolution")


@pytest.mark.parametrize("output", ["switch", "x"], ids=["an integer", "a stepped Float64"])
def test_a_signal_that_jumps_is_named_though_the_proof_stands_at_last_bits_behind_it(monkeypatch, output):
    scenario = ring()
    first, second, third = scenario.connections
    second = replace(second, source=f"u1.{output}", target="u2.b" if output == "switch" else "u2.a")
    scenario = replace(scenario, connections=(first, second, third))
    limit = loop_after(monkeypatch, scenario, lambda value: round(value, 3)).limit
    assert (limit.cause, limit.stop.signal) == ("integer", f"u1.{output}")


def test_a_counter_that_no_answer_changes_is_not_blamed(monkeypatch):
    def read(toy):
        return {"x": array("q", array("d", [toy.value]).tobytes())[0], "switch": getattr(toy, "k", 0) % 15}

    step = Lag.step
    monkeypatch.setattr(diagnosis, "_NEAR_ROUNDS", 100)  # so the newest guesses are watched
    monkeypatch.setattr(Lag, "read", read)
    monkeypatch.setattr(Lag, "step", lambda toy, k: (step(toy, k), setattr(toy, "k", k)))
    scenario = ring()
    wires = (*scenario.connections, replace(scenario.connections[0], source="u0.switch", target="u1.b"))
    assert loop_after(monkeypatch, replace(scenario, connections=wires)).limit.cause == "last bits"


def test_a_costly_scout_is_blamed_before_last_bits(monkeypatch):
    def scouted(group):
        return group._answer._replace(cpu_s=0.1 if group.spec.units[0].name == "u0" else 0.0)

    monkeypatch.setattr(toys.ToyGroup, "scouted", scouted)
    limit = loop_after(monkeypatch, ring()).limit
    assert (limit.cause, limit.supplier, limit.wait_s) == ("cpu", "ash", pytest.approx(0.1, rel=0.1))
    assert limit.stop.cause == "last bits"


@pytest.mark.parametrize(("cause", "held_s"), [("link", 0.0), ("crowd", 0.15)])
def test_a_late_answer_is_blamed_on_the_link_unless_its_host_held_it(monkeypatch, cause, held_s):
    send = Host.send

    def late(host, broker, message):
        if isinstance(message, Scouted) and host.name == "birch-1":
            host.world.after(0.15, send, host, broker, replace(message, held_s=held_s))
        else:
            send(host, broker, message)

    monkeypatch.setattr(Host, "send", late)
    limit = loop_after(monkeypatch, ring()).limit
    assert (limit.cause, limit.supplier, limit.wait_s) == (cause, "birch", pytest.approx(0.15, rel=0.2))


def test_a_loop_whose_guesses_are_all_right_waits_only_for_its_round_trips(monkeypatch):
    monkeypatch.setattr(Lag, "step", lambda toy, k: None)
    limit = loop_after(monkeypatch, ring(), seconds=5).limit
    assert (limit.cause, limit.supplier, limit.stop) == ("delay", "cedar", None)


def test_a_loop_that_has_finished_long_before_the_next_counts_as_held_back(monkeypatch):
    quick, slow = toys.ring(SUPPLIERS, 1500, memory=2000), toys.ring(SUPPLIERS, 1500, memory=2)
    units = quick.units | {f"s{name}": unit for name, unit in slow.units.items()}
    wires = [replace(w, source=f"s{w.source}", target=f"s{w.target}") for w in slow.connections]
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 256 * 40)
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=1)
    world.run(2)
    log = world.submit(replace(quick, units=units, connections=(*quick.connections, *wires)))
    world.finish()
    held = {loop.units[0]: loop.held_share for loop in log.status().loops}
    assert held["u0"] > 0.5 > held["su0"]


def test_a_loop_whose_front_has_gone_back_goes_on():
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=1)
    log = world.submit(ring())
    world.until(lambda: log.status().saved_step > 0 and log.status().loops[0].window_steps)
    (loop,) = world.masters._runs[log.job.id]._dataflow.loops.values()
    loop._diagnosis._front = 5000  # as if the loop had just been rebuilt from far behind that
    step = log.status().saved_step
    world.run(1)
    assert log.status().saved_step > step and log.status().loops[0].window_steps
