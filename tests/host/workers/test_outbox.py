"""A frame's quick steps take one ring and one frame, and no row is ever left in a muted mailbox."""

import mmap
import os
import select
import struct
from random import Random

import pytest

from convoy.fmi._native import MAILBOX_BYTES, MAILBOX_OFFSET
from convoy.host._native import Bell, Mailbox, Outbox
from convoy.wire.messages.stepping import Inputs, Outputs

MUTED, FED, DONE, CPU_NS = ("H", 6), ("I", 12), ("I", 16), ("q", 24)  # see fmi/native/mailbox.h


class Runner:
    """Takes its steps when it is told to, as runner/attend.c does."""

    def __init__(self, host, number):
        self.host, self.number, self.name, self.sent, self.answered = host, number, f"c{number}", 0, 0
        with open(os.memfd_create("mailbox")) as file:
            self.box = Mailbox(file.fileno(), number, 1, 1)
            self.memory = mmap.mmap(file.fileno(), MAILBOX_BYTES, offset=MAILBOX_OFFSET)
        self.box.open(Outputs(self.name, 1, 0, 1, b"", 0, 0.0, False))
        self.box.outbox = host.outboxes[0]

    def __getitem__(self, field):
        return struct.unpack_from(field[0], self.memory, field[1])[0]

    def __setitem__(self, field, value):
        struct.pack_into(field[0], self.memory, field[1], value)

    def inputs(self, bulk=False):
        self.sent += 1
        return Inputs(self.name, 1, self.sent, 1, bytes(8), 0, bulk)

    def step(self, cpu_ns=1000):
        if self[DONE] < self[FED]:
            self[CPU_NS], self[DONE] = self[CPU_NS] + cpu_ns, self[FED]
            if not self[MUTED]:
                self.host.rings += 1
                os.write(self.host.bell_fd, struct.pack("I", self.number))


class Host:
    def __init__(self, count, gathering_s):
        self.frames, self.rings, (self.rings_fd, self.bell_fd) = [], 0, os.pipe2(os.O_NONBLOCK)
        self.outboxes = [Outbox(self.send, gathering_s) for _ in range(2)]
        self.runners = [Runner(self, number) for number in range(count)]
        by_copy = {each.name: each.box for each in self.runners}
        by_number = {each.number: each.box for each in self.runners}
        self.bell = Bell(self.rings_fd, by_copy, by_number, lambda at: self.send(by_number[at].take()))

    def send(self, frame):
        self.frames.append([int(each.copy[1:]) for each in frame])
        for outputs in frame:
            runner = self.runners[int(outputs.copy[1:])]
            assert outputs.first_step == runner.answered + 1
            runner.answered += outputs.count

    def deliver(self, *frame, outbox=None):
        assert self.bell.deliver(outbox or self.outboxes[0], iter(frame)) is None

    def listen(self, wait_s=0):
        if is_woken := select.select([self.rings_fd, self.bell.timer_fd], [], [], wait_s)[0]:
            self.bell.hear()
        return is_woken

    def step(self, *numbers, **how):
        for number in numbers:
            self.runners[number].step(**how)
            self.listen()


def test_quick_steps_take_one_ring_and_one_frame_in_whatever_order():
    host = Host(9, gathering_s=3600)
    host.deliver(*(each.inputs() for each in host.runners))
    host.step(*range(9))
    assert (host.frames, host.rings) == ([list(range(9))], 1)
    host.deliver(*(each.inputs() for each in host.runners))
    host.step(8, 0, 1, 2, 7, 3, 4, 5, 6)
    assert (host.frames[1:], host.rings) == ([list(range(9))], 4)


def test_nobody_waits_for_a_slow_model_or_a_second_copy():
    host = Host(3, gathering_s=3600)
    quick, slow, second = host.runners
    host.deliver(slow.inputs())
    host.step(1, cpu_ns=10**12)
    host.deliver(quick.inputs(), slow.inputs(), second.inputs(bulk=True))
    host.step(0, 1, 2)
    assert host.frames == [[1], [0], [1], [2]]


def test_a_quick_model_that_hangs_holds_the_others_only_until_the_deadline():
    host = Host(3, gathering_s=0.01)
    host.deliver(*(each.inputs() for each in host.runners))
    host.step(0, 1)
    while host.runners[1].answered == 0:
        assert host.listen(wait_s=60)
    assert [each.answered for each in host.runners] == [1, 1, 0]


@pytest.mark.parametrize("seed", range(10))
def test_every_row_comes_once_and_in_order_whatever_changes_meanwhile(seed):
    host, random = Host(6, gathering_s=0.0002), Random(seed)
    for _ in range(60):
        for _ in range(random.randrange(25)):
            runner, event = random.choice(host.runners), random.randrange(10)
            if event < 3 and runner.box.outbox:
                host.deliver(runner.inputs(bulk=random.random() < 0.3), outbox=runner.box.outbox)
            elif event < 4:
                assert runner.box.put(runner.inputs())
            elif event < 5:
                runner.box.outbox = random.choice([*host.outboxes, None])
            elif event < 8:
                runner.step(cpu_ns=random.choice([1000, 10**6]))
            else:
                host.listen()
        host.step(*random.sample(range(6), 6))
        while any(each.answered < each.sent for each in host.runners):
            assert host.listen(wait_s=60), "nothing would wake the agent"


def test_a_count_that_a_wild_pointer_has_spoilt_gives_no_rows():
    host, random = Host(2, gathering_s=3600), Random(1)
    host.deliver(*(each.inputs() for each in host.runners))
    for _ in range(100):
        host.runners[1][DONE] = random.randrange(2, 1 << 32)
        os.write(host.bell_fd, struct.pack("II", 1, random.randrange(1 << 32)))
        host.listen()
    assert not host.frames
