"""A supplier with real credentials that sends what no host would. It may spoil only the runs that use it."""

import asyncio
import json
import math
import re
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import msgspec
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from support import fmus
from support.net import on_uvloop, until
from support.trust import fleet_of, offered, playing, scenario, still_model
from support.waiting import until as wait_for

from convoy.broker.links import INBOX_BYTES
from convoy.client.api import Client
from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.wire.messages import stepping as st
from convoy.wire.messages.hosting import Interfaces, Load, Offer, Offered

HUGE = (1 << 63) - 1


def setting(kind, **fields):
    return lambda message: replace(message, **fields) if type(message) is kind else message


def offering(**fields):
    return lambda m: replace(m, models=[replace(m.models[0], **fields)]) if type(m) is Offer else m


def describing(**fields):
    def alter(message):
        if type(message) is not Offer:
            return message
        return offering(interface=still_model(message.models[0].interface.supplier, **fields))(message)

    return alter


def in_place_of(kind, make):
    return lambda message: make(message.copy) if type(message) is kind else message


def losing_then(alter):
    """Loses its copy once, so that the next is a rebuilt one."""
    lost = set()

    def both(message):
        if type(message) is st.Outputs and message.copy.partition(".")[0] not in lost:
            lost.add(message.copy.partition(".")[0])
            return st.Lost(message.copy)
        return alter(message)

    return both


def failing_past_the_end():
    steps = {}

    def alter(message):
        if type(message) is st.Outlook and steps.setdefault(message.copy, message) is message:
            return st.Failed(message.copy, 0, HUGE, "error", "", 0)
        return message

    return alter


LIES = {
    "no-cores": setting(Offer, cores=5e-324),
    "endless-cores": setting(Offer, cores=math.inf),
    "nan-cost": offering(step_cost_s=math.nan),
    "huge-memory": offering(memory_bytes=(1 << 64) - 1),
    "negative-cells": describing(outputs=(Variable("y"), Variable("z", cells=-1))),
    "cells-unlike-shape": describing(outputs=(Variable("y"), Variable("z", shape=(1 << 40,)))),
    "same-name-twice": describing(outputs=(Variable("y"), Variable("y"))),
    "odd-start": describing(parameters=(Variable("p", start={(1, 2): [[]]}),)),
    "nan-load": setting(Load, busy_cores=math.nan, lag_s=math.nan, reserved_cores=math.nan),
    "endless-load": setting(Load, busy_cores=math.inf, slowdown=math.inf, echo_s=-math.inf),
    "negative-load": setting(Load, busy_cores=-1.0, reserved_cores=-1.0, units=-1),
    "many-strays": in_place_of(st.Outlook, lambda _: st.Strays({str(n): "b0-0" for n in range(30_000)})),
    "short-reading": setting(st.Reading, row=b""),
    "long-rows": setting(st.Outputs, rows=bytes(4096)),
    "undue-rows": setting(st.Outputs, first_step=HUGE),
    "wrong-digest": setting(st.Outputs, digest=0),
    "nan-cpu": setting(st.Outputs, cpu_s=math.nan),
    "negative-cpu": setting(st.Outputs, cpu_s=-1.0),
    "nan-outlook": setting(st.Outlook, recovery_s=math.nan),
    "nan-scout": setting(st.Scouted, cpu_s=math.nan),
    "scouted-noise": setting(st.Scouted, count=1, changes=b"\xff" * 99),
    "absurd-models": setting(st.Scouted, models=b"\x7f" * 99),
    "long-excuse": setting(st.Scouted, off="x" * 100_000),
    "fails-past-the-end": failing_past_the_end(),
    "fails-before-the-start": in_place_of(st.Outputs, lambda copy: st.Failed(copy, HUGE, -9, "?", "\x1b", 0)),
    "lost-past-the-end": in_place_of(st.Outputs, lambda copy: st.Lost(copy, "crashed", HUGE, HUGE)),
    "far-ahead": losing_then(setting(st.Attached, step=HUGE)),
}


@pytest.fixture
def night(tmp_path):
    fmus.build("plain", tmp_path / "models" / "ash")
    fmus.build("plain", tmp_path / "models" / "birch")
    with fleet_of(tmp_path, {"ash": {"scouts": True}, "birch": {}}) as night:
        yield night


def loop(name, first, second, steps=100):
    return scenario(name, steps, {"a": first, "b": second}, [("a.y", "b.u"), ("b.y", "a.u")])


async def tell(night, supplier, lie, stack):
    """Returns once the lie is told, by the second of the supplier's two hosts or in a run on either."""
    told = []

    def alter(message):
        if (altered := lie(message)) is not message:
            told.append(altered)
        return altered

    def of_runs(message):
        return message if type(message) is Load else alter(message)

    hosts = [
        await stack.enter_async_context(playing(night, supplier, *how)) for how in [(of_runs, 1), (alter, 2)]
    ]
    deadline_s, batch = time.monotonic() + 120, None

    def keep_a_run_going():
        """A short run can end before any scout is asked for."""
        nonlocal batch
        with suppress(Refused):  # not on offer yet, or ever
            if batch is None or night.client.run(batch).ended_at:
                batch = night.client.submit(loop(supplier, "ash/plain", f"{supplier}/still")).batch

    while not (told and (batch or all(host.lost for host in hosts))):
        assert time.monotonic() < deadline_s, f"{supplier} was never told"
        await asyncio.to_thread(keep_a_run_going)
        await asyncio.sleep(0.2)


def check_unharmed(night):
    """Other runs finish exactly, all that customers ask for is whole, and nobody honest was cut off."""
    honest = [loop(f"honest-{n}", ("ash/plain", {"y0": n}), "birch/plain", 1000) for n in range(2)]
    batch = night.client.submit(honest).batch
    (broker,) = night.fleet.status("broker-1")

    def ended():
        # An error that a lie raises is logged as it closes the liar's link, or drops the liar's run.
        lines = [json.loads(line) for line in Path(broker.log).read_text().splitlines()]
        errors = [line for line in lines if "traceback" in line]
        for line in (line for line in errors if not line["event"].startswith("closing the link")):
            run, host = re.search(r"in run (\S+), on a message from (\S+)", line["traceback"]).groups()
            assert not run.startswith(batch) and host.rpartition("-")[0] in LIES
        return all(run.ended_at for run in night.client.status(batch))

    wait_for(ended)
    night.assert_matches_reference(night.client.status(batch), honest)
    with Client(night.fleet.operator_profile) as operator:
        answers = [operator.status(), operator.hosts(), operator.models()]
    assert not {"nan", "inf", "-inf"} & set(re.findall(r"(?<==)[-a-z]+|(?<=: )[-a-z]+", repr(answers)))
    assert len(msgspec.json.encode(answers)) < 100_000
    for model in answers[-1].models:
        assert [(variable.name, variable.cells) for variable in model.outputs][1:] in ([], [("count", 1)])
    for host in night.fleet.status("ash", "birch"):
        assert "lost broker-1" not in Path(host.log).read_text()


@on_uvloop
async def test_no_lie_harms_another_run_or_the_broker(night):
    async with AsyncExitStack() as stack:
        await asyncio.gather(*(tell(night, supplier, lie, stack) for supplier, lie in LIES.items()))
        await asyncio.to_thread(check_unharmed, night)


def peak_bytes(night):
    (broker,) = night.fleet.status("broker-1")
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{broker.pids[0]}/status").read_text())[1]) << 10


@on_uvloop
async def test_one_message_takes_less_memory_than_all_hosts_may_have_waiting(night):
    before, widened = peak_bytes(night), describing(outputs=(Variable(""),) * 2_000_000)  # 18 MB as sent
    async with playing(night, "elm", lambda message: LIES["no-cores"](widened(message))) as host:
        await until(lambda: host.lost)  # if not for its size, then for its cores, after its models
    assert peak_bytes(night) - before < INBOX_BYTES


@on_uvloop
async def test_as_does_an_offer_of_many_parts(night):
    outputs = tuple(Variable(f"{n:x}") for n in range(250_000))  # 3.4 MB as sent
    before = peak_bytes(night)
    async with playing(night, "elm") as host:
        for n in range(6):
            host.say(Interfaces([msgpack.encode(still_model("elm", name=f"m{n}", outputs=outputs))]))
        named = [Offered(still_model("elm", name=f"m{n}"), 1e-6, 1, sent_ahead=True) for n in range(6)]
        host.say(Offer([*named, Offered(still_model("elm", name="last"), 1e-6, 1)], 4.0, 1 << 30))
        await offered(night, "elm/last")
    assert peak_bytes(night) - before < INBOX_BYTES
