"""Frames leave at once on a quiet link, and otherwise fill for as long as their loops can spare."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace

import pytest
from support import toys
from support.stepping import Host, World

from convoy.broker.departures import Departures
from convoy.master.switchboard import Switchboard
from convoy.wire.formats.records import Kind
from convoy.wire.messages.stepping import Outputs

SUPPLIERS = ["ash", "birch", "cedar", "douglas"]


def test_only_a_link_that_has_just_had_a_frame_waits_and_only_for_its_most_impatient_loop():
    async def main():
        board, frames = Switchboard(None), []
        departures = Departures(board, lambda host, inputs: frames.append((host, inputs)))

        async def post(host, inputs):
            board.outboxes.setdefault(host, []).append(inputs)
            board.opened[host] = None
            board.on_news()
            await asyncio.sleep(0)

        for host, patience_s in ("far", 3600), ("near", 3600), ("near", 0), ("near", 3600):
            board.ask_for_patience(host, patience_s, time.monotonic())
        departures._left_s = dict.fromkeys(("far", "near"), time.monotonic() - 3600)
        for inputs in 1, 2, 3:
            await post("far", inputs)
            await post("near", inputs)
        assert not departures.join("far", 0), "while no loop is lent"
        board.routes["a copy"] = None
        assert departures.join("far", 4) and departures.join("near", 4)
        assert frames == [("far", [1]), ("near", [1]), ("near", [2]), ("near", [3])]
        departures.send_now("far")
        await post("near", 5)
        assert frames[4:] == [("far", [2, 3, 4]), ("near", [5, 4])]
        departures.join("near", 6)
        while len(frames) < 7:
            await asyncio.sleep(0.01)
        assert frames[6:] == [("near", [6])], "with no frame to ride in"

    asyncio.run(main())


def test_an_impatient_loop_counts_for_as_long_as_it_asks_and_soon_no_more():
    board = Switchboard(None)
    for tenth in range(400):
        if tenth % 30 == 0 and tenth < 300:
            board.ask_for_patience("host", 0.001 + tenth * 1e-6, tenth / 10)
        board.ask_for_patience("host", 0.04, tenth / 10)
        assert board.patience_s("host", tenth / 10) < 0.002 or tenth >= 300
    assert (board.patience_s("host", 40), board.patience_s("host", 50)) == (0.04, 0)


def frames_and_seconds(monkeypatch, late_s=0.0):
    """Of eight rings that begin out of step, on hosts 4 ms away, beside one whose rows come so late."""
    world, frames = World(), []

    def call_later(delay_s, call, *arguments):
        timer = SimpleNamespace(call=call, cancel=lambda: setattr(timer, "call", lambda *_: None))
        world.after(delay_s, lambda: timer.call(*arguments))
        return timer

    def send_all(host, frame):
        frames.append(len(frame))
        for message in frame:
            carry(world.hosts[host], message, world.hosts[host].receive)

    def carry_in_order(host, message, to):
        if to == host.receive:
            departures.send_now(host.name)
        is_late = type(message) is Outputs and message.copy.startswith("run0") and host.name == "ash-1"
        world.after(late_s, carry, host, message, to) if is_late else carry(host, message, to)

    carry, loop = Host.carry, SimpleNamespace(call_later=call_later, call_soon=partial(call_later, 0))
    monkeypatch.setattr("convoy.broker.departures.asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr("convoy.broker.departures.time", SimpleNamespace(monotonic=lambda: world.now_s))
    monkeypatch.setattr(Host, "carry", carry_in_order)
    departures = Departures(world.masters.switchboard, send_all)
    for name in SUPPLIERS:
        world.supplier(name, hosts=1, round_trip_s=0.004)
    world.run(2)
    world.submit(toys.ring(SUPPLIERS, 100_000), scouts=False)
    for _ in range(8):
        world.submit(scenario := toys.ring(SUPPLIERS, 1000), scouts=False)
        world.run(0.0013)
    seconds = world.until(lambda: all(log.last(Kind.END) for log in world.logs[1:]))
    assert all(log.rows() == toys.lockstep(scenario) for log in world.logs[1:])
    return len(frames), seconds


@pytest.mark.parametrize("late_s", [0, 0.1])
def test_a_batchs_near_runs_share_their_frames_and_keep_their_pace(monkeypatch, late_s):
    with monkeypatch.context() as patch:
        free, free_s = frames_and_seconds(patch, late_s)  # a simulated step is too costly for waves
    monkeypatch.setattr("convoy.master.slack._LEVEL_S", 0.05)
    in_waves, waves_s = frames_and_seconds(monkeypatch, late_s)
    assert in_waves < free / 3 and waves_s < 1.15 * free_s
