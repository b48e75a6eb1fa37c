"""A real host, and a broker that asks it for what its owner does not allow."""

import resource
import struct
import subprocess
import sys
from contextlib import asynccontextmanager
from itertools import count
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace
from support import fmus
from support.net import Keys, Recorder, broker, on_uvloop, until
from support.waiting import find

from convoy.fleet import configs
from convoy.host.models.offering import REACHES_OUT
from convoy.scenario.model.plan import Feed, GroupSpec, UnitSpec
from convoy.wire.messages import stepping as st
from convoy.wire.messages.hosting import Offer, Pulse
from convoy.wire.trust.identity import Identity

SETTINGS = {
    "data": "data",
    "models": "models",
    "proxy": "",
    "exact_state": ["writes_file"],
    "recovery_target_s": 1e-4,
    "policy": {"writes_file": {"images": False}},
    "defaults": {"customers": ["korvath"], "parameters": ["gain", "path", "Binary_start"], "outputs": ["y"]},
}


class Liar(Recorder):
    def __init__(self):
        super().__init__()
        self._numbers = count()

    async def heard(self, *kinds, copy=None):
        def found():
            return [m for m in self.messages if type(m) in kinds and getattr(m, "copy", None) == copy]

        await until(found)
        self.messages.remove(message := found()[0])
        return message

    def send(self, message):
        self.links[-1].send(message)

    def spec(self, model, input_cells=0, **changes):
        (interface,) = [each.interface for each in self.offer.models if each.interface.name == model]
        outputs = tuple(variable.name for variable in interface.outputs)
        unit = UnitSpec("unit", model, interface.sha256, interface.platform, {}, (), outputs)
        unit = replace(unit, **changes)
        return GroupSpec(0.01, (unit,), input_cells, len(unit.outputs))

    async def start(self, spec, name="run", customer="korvath"):
        """The copy's first answer."""
        copy = f"{name}.{next(self._numbers)}"
        self.send(st.Reserve(copy, name, 0, 1, customer, spec, (0, 0.0, name), 0.1, 0, urgent=True))
        self.send(st.Start(copy, 1, snapshots=True))
        return await self.heard(st.Declined, st.Reading, st.Failed, st.Lost, copy=copy)

    async def step(self, copy, inputs):
        self.send(st.Exchange(copy, None))
        await self.heard(st.Reading, copy=copy)
        self.send(st.Inputs(copy, 1, 1, 1, inputs, 0, False))
        return await self.heard(st.Outputs, st.Failed, st.Lost, copy=copy)


@asynccontextmanager
async def host_and_liar(folder):
    keys, liar, home = Keys(folder / "keys"), Liar(), folder / "host"
    fmus.build("writes_file", home / "models")
    fmus.build("echo", home / "models", version=3)
    async with broker(keys, liar, message_type=st.FromHost) as server:
        brokers = {"broker-1": server.address}
        shared = {"shared_paths": [str(folder)]}  # or a write that got through would not be seen
        settings = SETTINGS | {"defaults": SETTINGS["defaults"] | shared}
        configs.write_host(home, keys.authority, Identity("host", "ash", "ash-1"), brokers, settings)
        with subprocess.Popen(
            [sys.executable, "-m", "convoy", "host", "--config", home / "host.toml"]
        ) as host:
            try:
                await until(lambda: liar.links)
                liar.send(Pulse(0.0))
                liar.offer, liar.host = await liar.heard(Offer), host
                while len(liar.offer.models) < 2:  # a slow host goes online before it has prepared all
                    known = {each.interface.name: each for each in liar.offer.models}
                    liar.offer = offer = await liar.heard(Offer)
                    offer.models = [known[m.interface.name] if m.sent_ahead else m for m in offer.models]
                yield liar
                assert host.poll() is None and not liar.lost
            finally:
                host.terminate()


def text(value, cells=33):
    return struct.pack(f"<Q{(cells - 1) * 8}s", len(value), value)


@on_uvloop
async def test_a_host_refuses_what_was_not_published(tmp_path):
    async with host_and_liar(tmp_path) as liar:
        assert b"at_step" not in msgspec.msgpack.encode(liar.offer)
        plain = liar.spec("writes_file")
        for spec, customer, words in [
            (plain, "rival", "does not offer you"),
            (liar.spec("writes_file", parameters={"y0": 1.0}), "korvath", "not a published parameter"),
            (liar.spec("writes_file", outputs=("count",)), "korvath", "not a published output"),
            (liar.spec("writes_file", outputs=("gain",)), "korvath", "not a published output"),
            (liar.spec("writes_file", 1, feeds=(Feed("at_step", 0),)), "korvath", "not a published input"),
            (liar.spec("writes_file", 1, feeds=(Feed("u", 9),)), "korvath", "malformed"),
            (replace(plain, output_cells=4096), "korvath", "not 4096"),
        ]:
            assert words in (await liar.start(spec, customer=customer)).reason
        copy = (await liar.start(plain)).copy
        assert type(await liar.step(copy, b"")) is st.Outputs
        liar.send(st.Guess(copy, 1, 2, 100, b""))
        scouted = await liar.heard(st.Scouted, copy=copy)
        assert (scouted.count, scouted.off) == (0, REACHES_OUT)


@on_uvloop
async def test_no_message_makes_a_host_touch_a_path(tmp_path):
    target = tmp_path / "target"
    async with host_and_liar(tmp_path) as liar:
        for own in "data/stated-*", "data/heard-*", "credentials/vault-secret":  # its start writes these
            await until(lambda own=own: any(tmp_path.glob(f"host/{own}")))
        before, echo = set(find(tmp_path)), liar.spec("echo")
        for path in str(target), "../../../../target", f"a\0{target}":
            for spec in (
                liar.spec("writes_file", parameters={"path": path}),
                liar.spec("writes_file", name=path),
                liar.spec("writes_file", sha256=path),
                liar.spec("echo", parameters={"Binary_start": path.encode()}),
                liar.spec("echo", 33, feeds=(Feed("Binary_in", 0),)),
                replace(echo, units=(replace(echo.units[0], model=path),)),
            ):
                assert type(await liar.start(spec)) is st.Declined, spec
        for path in str(target), "../../../../target", "../../../../../target":
            copy = (await liar.start(liar.spec("echo", 33, feeds=(Feed("String_in", 0),)))).copy
            assert (await liar.step(copy, text(path.encode()))).kind == "path"
            copy = (await liar.start(liar.spec("writes_file"), name=path)).copy
            await liar.step(copy, b"")
            step = 1
            known = set(find(tmp_path / "host/data/vault", "snapshots/*/*.whole"))
            while set(find(tmp_path / "host/data/vault", "snapshots/*/*.whole")) <= known:
                liar.send(st.Inputs(copy, 1, step + 1, 1000, b"", step, False, step))
                last = step + 1000
                while step < last:
                    step += (await liar.heard(st.Outputs, copy=copy)).count
            liar.send(st.Release(copy, 1, run_over=False))
        made = set(find(tmp_path)) - before
        assert [path for path in made if "target" in path.name] == []
        own = tmp_path / "host/data", tmp_path / "host/credentials/audit"
        assert all(any(map(path.is_relative_to, own)) for path in made)


@on_uvloop
async def test_a_worker_that_crashes_leaves_no_memory_for_a_crash_reporter(tmp_path):
    async with host_and_liar(tmp_path) as liar:
        await liar.start(liar.spec("writes_file"))
        processes = psutil.Process(liar.host.pid).children(recursive=True)
        assert len(processes) >= 2
        for process in processes:
            assert process.rlimit(resource.RLIMIT_CORE) == (0, 0)
            assert int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0
