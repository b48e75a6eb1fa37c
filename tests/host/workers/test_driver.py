"""Contained copies share a driver, and what befalls one of them leaves the others alone."""

import asyncio
import os
import signal
import subprocess
from contextlib import ExitStack

import psutil
import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import STEP_S, floats, pack, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.runner import process
from convoy.host.base.worker_messages import Create, Opened
from convoy.host.workers import driver as drivers
from convoy.host.workers.supervisor import Supervisor
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.formats.row_deltas import Changes, pack_rows, unpack_rows
from convoy.wire.messages.stepping import Exchange, Guess, Inputs, Outputs, Reading, Scouted, Start

HANG, CRASH, EXIT, OPEN, BURN = -1, -2, -3, -4, -5
STEP = """fprintf(stderr, "<%g>", u); y += u;
    while (u == -1) sleep(1);
    if (u == -2) *(volatile int *)0 = 0;
    if (u == -3) exit(7);
    if (u == -4) fork();
    for (long n = u == -5 ? 6e8 : 0, x = 1; n; n--) __asm__ volatile("imul %0,%0" : "+r"(x));"""


class Copy:
    """An agent's end of one."""

    has_images = True

    def __init__(self, supervisor, model):
        self.answers, self.exit_code = asyncio.Queue(), asyncio.get_running_loop().create_future()
        self.ended, self.steps = self.exit_code.set_result, 0
        self.worker = supervisor.start(self)
        self.worker.send(
            Create(Start("c", 1, False), GroupSpec(STEP_S, (unit(model)[1],), 1, 1), [model], False)
        )
        self.worker.send(Exchange("c", None))

    def answered(self, messages):
        for message in messages:
            self.answers.put_nowait(message)

    async def hears(self, kind):
        while not isinstance(message := await self.answers.get(), kind):
            pass
        return message

    def give(self, value):
        self.steps += 1
        self.worker.send(Inputs("c", 1, self.steps, 1, pack_rows(1, pack([value])), 0, False))

    async def take(self, value):
        self.give(value)
        return floats(unpack_rows(1, 1, (await self.hears(Outputs)).rows))[0]

    async def stop(self):
        gone = asyncio.Event()
        self.worker.stop(gone.set)
        await gone.wait()


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    try:
        process.start(folder).close()
    except OSError as error:
        pytest.skip(f"this machine has no runners: {error}")
    return replace(unpack(snippets.build(folder / "m.fmu", "", "", STEP), folder / "m"), is_contained=True)


@pytest.fixture
def play(model, tmp_path):
    """Gives a scene two started copies, their one driver, and a way to start more."""

    async def main(scene):
        supervisor = Supervisor(tmp_path / "work", lambda: asyncio.sleep(0, True))
        try:
            first, second = (Copy(supervisor, model) for _ in "12")
            assert [await first.take(1), await second.take(2)] == [1, 2]
            (driver,) = psutil.Process(supervisor._process.pid).children()
            await asyncio.wait_for(scene(first, second, driver, lambda: Copy(supervisor, model)), 60)
        finally:
            supervisor.close()

    return lambda scene: asyncio.run(main(scene))


async def until(holds):
    while not holds():
        await asyncio.sleep(0.01)


def test_a_hung_model_holds_up_no_other_and_is_killed_alone(play):
    async def scene(hung, sound, driver, start):
        hung.give(HANG)
        await until(lambda: hung.worker.progress()[:2] == (0, 2))
        assert await sound.take(3) == 5
        hung.worker._supervisor.kill(1)
        assert await hung.exit_code == -signal.SIGKILL
        assert await sound.take(4) == 9 and len(driver.children()) == 1

    play(scene)


@pytest.mark.parametrize(("deed", "exit_code"), [(CRASH, -signal.SIGSEGV), (EXIT, 7)])
def test_a_model_that_ends_its_runner_ends_only_its_copy(play, deed, exit_code):
    async def scene(doomed, sound, driver, start):
        doomed.give(deed)
        assert await doomed.exit_code == exit_code
        assert await sound.take(3) == 5

    play(scene)


def test_each_has_its_own_output_and_its_own_cpu_time(play):
    async def scene(busy, other, driver, start):
        busy.give(BURN)
        other.give(3)
        assert (await busy.hears(Outputs)).cpu_s > 0.19 > (await other.hears(Outputs)).cpu_s
        assert [each.worker.output()() for each in (busy, other)] == ["<1><-5>", "<2><3>"]

    play(scene)


def test_a_copy_leaves_nothing_in_its_driver_however_it_ends(play):
    async def scene(first, second, driver, start):
        await first.stop()
        before = driver.num_fds(), driver.children()
        for deed in CRASH, OPEN, 1:
            copy = start()
            await copy.hears(Reading)
            rows = Changes(1).pack(1, pack([1, 1]))
            copy.worker.send(Guess("c", 1, 1, 2, rows, 0, (bytes(4), bytes(4))))
            assert (await copy.hears(Scouted)).count == 2
            copy.give(deed)
            await (copy.exit_code if deed == CRASH else copy.hears(Opened if deed == OPEN else Outputs))
            await copy.stop()
            assert (driver.num_fds(), driver.children()) == before

    play(scene)


def test_the_copies_of_a_killed_driver_are_lost_and_the_next_gets_another(play):
    async def scene(first, second, driver, start):
        runners = driver.children()
        driver.kill()
        assert [await first.exit_code, await second.exit_code] == [None, None]
        assert not any(each.is_running() and each.status() != "zombie" for each in runners)
        assert await start().take(6) == 6

    play(scene)


def test_a_stopped_driver_is_noticed_gets_no_copy_and_ends_at_a_kill(play):
    async def scene(first, second, driver, start):
        await second.stop()
        first.give(HANG)
        await until(lambda: first.worker.progress()[:2] == (0, 2))
        os.kill(driver.pid, signal.SIGSTOP)
        await until(lambda: first.worker.is_stopped() and driver.status() == "stopped")
        assert await start().take(6) == 6
        first.worker._supervisor.kill(1)
        assert await first.exit_code is None

    play(scene)


def test_a_few_drivers_share_many_copies_and_the_spare_ones_end(monkeypatch):
    with ExitStack() as stack:
        children = []

        def fork(line):
            children.append(stack.enter_context(subprocess.Popen(["sleep", "60"])))
            stack.callback(children[-1].kill)
            return children[-1].pid

        pool = drivers.Drivers(fork)
        for number in range(300):
            pool.choose().numbers.add(number)
        first, busy, *spare = pool.living
        assert len(children) == 9 and max(len(each.numbers) for each in pool.living) <= 36
        for each in first, *spare:
            each.numbers.clear()
        monkeypatch.setattr(drivers, "IDLE_S", 0)
        pool.end_spare()
        assert pool.living == [first, busy] and {each.wait() for each in children[2:]} == {-signal.SIGKILL}
        for each in pool.by_pid.values():
            each.line.close()
