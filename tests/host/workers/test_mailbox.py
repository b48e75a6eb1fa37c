"""Steps through a runner's mailbox are answered as its worker would, whatever comes between them."""

import asyncio
import os
import signal
import zlib
from itertools import accumulate
from random import Random

import psutil
import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import STEP_S, floats, pack, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.runner import process, purity
from convoy.host.base.worker_messages import Broke, Create, Opened, Save, Saved
from convoy.host.workers.supervisor import Supervisor
from convoy.scenario.model.plan import GroupSpec
from convoy.wire._native import digest
from convoy.wire.formats import warned_steps
from convoy.wire.formats.row_deltas import pack_rows, unpack_rows
from convoy.wire.messages.stepping import Attach, Attached, Exchange, Inputs, Outputs, Start, fingerprint

WARN, FAIL, CRASH, OPEN, TELL, HANG = -1, -2, -3, -4, -5, -6
STEP = """y += u;
    if (u == -1) return 1;
    if (u == -2) return 3;
    if (u == -3) *(volatile int *)0 = 0;
    if (u == -4) fork();
    if (u == -5) getpid();
    while (u == -6) sleep(1);"""


class Copy:
    """An agent's end of one, and its master's link."""

    has_images = True

    def __init__(self, supervisor, model):
        self.heard, self.news, self.given, self.turn, self.passed = [], asyncio.Event(), [], 1, 0
        self.exit_code, self.mailroom = None, supervisor.mailroom
        self.outbox = self.mailroom.connect("broker", self.sent)
        self.worker = supervisor.start(self)
        spec = GroupSpec(STEP_S, (unit(model)[1],), 1, 1)
        self.worker.send(Create(Start("c", 1, False), spec, [model], False))
        self.worker.send(Exchange("c", None))

    def sent(self, frame):
        self.passed += len(frame)
        self.heard += frame
        self.news.set()

    def answered(self, messages):
        for message in messages:
            if type(message) is Outputs and message.brief:
                message.rows = fingerprint(message.rows)
        self.heard += messages
        self.news.set()

    def ended(self, exit_code):
        self.exit_code = exit_code
        self.news.set()

    def give(self, *values, bulk=False):
        count = len(values)
        inputs = Inputs("c", self.turn, len(self.given) + 1, count, pack_rows(count, pack(values)), 0, bulk)
        self.given += values
        if self.mailroom.deliver(self.outbox, iter([inputs])):
            self.worker.send(inputs)
            self.worker.let_pass("broker")

    def all(self, kind):
        return [each for each in self.heard if type(each) is kind]

    async def until(self, holds):
        while not holds():
            self.news.clear()
            await self.news.wait()

    async def level(self):
        last = len(self.given) + 1
        await self.until(lambda: any(each.first_step + each.count == last for each in self.all(Outputs)[-1:]))

    async def warm_up(self):
        for _ in range(20):
            self.give(1)
            await self.level()
        assert self.passed > 5

    def check(self, blocks):
        """They must follow each other from step 1, with the right rows and digests. Gives the last step."""
        step, rows = 0, list(accumulate(self.given))
        for block in blocks:
            first, step = step, step + block.count
            assert block.first_step == first + 1
            assert block.digest == digest(first + 1, block.count, pack(self.given[first:step]))
            if block.brief:
                assert block.rows == fingerprint(pack(rows[first:step]))
            else:
                assert floats(unpack_rows(1, block.count, block.rows)) == rows[first:step]
            warned = warned_steps.unpack(block.warned, 1)[0] if block.warned else 0
            assert warned == sum(1 << at for at, u in enumerate(self.given[first:step]) if u == WARN)
            assert block.input_sum in (None, zlib.crc32(pack(self.given[:step])))
        return step


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    try:
        process.start(folder).close()
    except OSError as error:
        pytest.skip(f"this machine has no runners: {error}")
    built = unpack(snippets.build(folder / "m.fmu", "", "", STEP), folder / "m")
    return replace(built, is_contained=True, is_pure=True)


@pytest.fixture
def play(model, tmp_path):
    async def main(scene):
        supervisor = Supervisor(tmp_path / "work", lambda: asyncio.sleep(0, True))
        try:
            copy = Copy(supervisor, model)
            await asyncio.wait_for(copy.warm_up(), 60)
            await asyncio.wait_for(scene(copy), 60)
        finally:
            supervisor.close()

    return lambda scene: asyncio.run(main(scene))


@pytest.mark.parametrize("seed", range(6))
def test_any_mix_of_blocks_warnings_and_images_gives_every_row_once_and_in_order(play, tmp_path, seed):
    async def scene(copy):
        random, ends, saves = Random(seed), set(range(21)), 0
        for _ in range(1500):
            count = random.choice([1] * 30 + [2, 7, 40, 3000 * (random.random() < 0.1) + 1])
            values = [WARN if random.random() < 0.003 else random.randrange(9) for _ in range(count)]
            copy.give(*values, bulk=random.random() < 0.2)
            ends.add(len(copy.given))
            if random.random() < 0.01:
                copy.worker.send(Save(str(tmp_path / "image")))
                saves += 1
            if random.random() < 0.8:
                await copy.level()
        await copy.level()
        await copy.until(lambda: len(copy.all(Saved)) == saves)
        blocks = copy.all(Outputs)
        assert copy.check(blocks) == len(copy.given) and copy.passed > 300
        assert ends <= {0, *(each.first_step + each.count - 1 for each in blocks)}, (
            "no answer spans two blocks"
        )
        assert any(each.input_sum for each in blocks)

    play(scene)


def test_a_new_turn_gets_the_rows_that_the_worker_never_saw(play):
    async def scene(copy):
        copy.heard.clear()
        copy.worker.send(Attach("c", 1, 2, 0))
        await copy.level()
        (attached,) = copy.all(Attached)
        assert (attached.step, copy.check(copy.all(Outputs))) == (20, 20)
        assert {each.turn for each in copy.all(Outputs)} == {2}

    play(scene)


def test_a_failure_follows_the_rows_before_it_and_names_its_inputs(play):
    async def scene(copy):
        copy.give(1, 2, FAIL, 4)
        await copy.until(lambda: copy.all(Broke))
        failed = copy.heard[-1].failed
        assert (copy.check(copy.all(Outputs)), failed.step, failed.kind) == (22, 23, "error")
        assert failed.digest == digest(23, 1, pack([FAIL]))

    play(scene)


def test_no_row_passes_for_pure_after_a_call_that_tells_the_model_something(play):
    if obstacle := purity.hosts_obstacle():
        pytest.skip(obstacle)

    async def scene(copy):
        copy.give(1, TELL, 1)
        for _ in range(9):
            await copy.level()
            copy.give(1)
        pure = [each.is_pure for each in copy.all(Outputs) for _ in range(each.count)]
        assert pure[:30] == [True] * 21 + [False] * 9

    play(scene)


def test_a_model_that_reaches_out_or_crashes_is_caught_as_ever(play):
    async def opens(copy):
        copy.give(OPEN)
        await copy.until(lambda: copy.all(Opened))
        assert copy.check(copy.all(Outputs)) == 20

    async def crashes(copy):
        copy.give(CRASH)
        await copy.until(lambda: copy.exit_code is not None or copy.all(Opened))
        assert copy.check(copy.all(Outputs)) == 20

    play(opens)
    play(crashes)


def test_the_hang_watch_sees_a_step_that_came_by_mailbox(play):
    async def scene(copy):
        assert not copy.worker.owes_rows()
        copy.give(HANG)
        while copy.worker.progress()[:2] != (0, 21):
            await asyncio.sleep(0.01)
        assert copy.worker.owes_rows()

    play(scene)


def test_an_attending_runner_ends_with_its_copy_and_is_paid_for(play):
    async def scene(copy):
        passed, gone = copy.worker.passed(), asyncio.Event()
        assert (passed.steps, passed.last_step) == (copy.passed, 20) and passed.cpu_s > 0
        assert copy.worker.passed() is None
        copy.worker.stop(gone.set)
        await asyncio.wait_for(gone.wait(), 4)  # after 5 s it would be killed

    play(scene)


def test_a_paused_runner_loses_no_step(play):
    others = set(psutil.Process().children(recursive=True))  # earlier tests' may still be ending

    async def scene(copy):
        family = set(psutil.Process().children(recursive=True)) - others
        (runner,) = (each for each in family if each.name() == "convoy-runner" and each.status() != "zombie")
        os.kill(runner.pid, signal.SIGSTOP)
        copy.give(5)
        os.kill(runner.pid, signal.SIGCONT)
        await copy.level()
        assert copy.check(copy.all(Outputs)) == 21

    play(scene)


def test_only_the_next_inputs_of_its_own_master_reach_a_mailbox(play):
    async def scene(copy):
        random, sound = Random(1), Inputs("c", 1, 21, 1, pack([1]), 0, False)
        deliver = copy.mailroom.deliver
        numbers = -1, 0, 2, 20, 22, 4097, 1 << 32, (1 << 32) + 21, 1 << 63, 1 << 64
        wrong = [
            replace(sound, **{name: each}) for name in ("turn", "first_step", "count") for each in numbers
        ]
        wrong += [replace(sound, rows=random.randbytes(size)) for size in (0, 7, 9, 16)]
        wrong += [replace(sound, count=900, rows=random.randbytes(size)) for size in range(40)]
        for message in *wrong, replace(sound, copy="d"), Exchange("c", None):
            assert deliver(copy.outbox, iter([message])) is message
        assert deliver(copy.mailroom.connect("other", None), iter([sound])) is sound, "from another link"
        os.write(copy.mailroom.bell_fd, random.randbytes(1000))
        copy.worker.let_pass(None)
        assert deliver(copy.outbox, iter([sound])) is sound
        copy.give(3)
        await copy.level()
        assert copy.check(copy.all(Outputs)) == 21

    play(scene)
