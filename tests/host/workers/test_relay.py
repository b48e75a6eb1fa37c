"""A worker's native relay gives the answers that its Python gives, and hands back whatever is unusual."""

import itertools
import os
import random
import select
import signal
import socket
import struct

import msgspec
import pytest
from support.fmi import STEP_S, Bench, floats, lag, pack, unit

from convoy.fmi.run.group import Group
from convoy.host._native import relay
from convoy.host.base.worker_messages import Create, FromWorker, Reader, ToWorker, encode, frame
from convoy.host.workers.stepper import Stepper
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.formats.row_deltas import Changes, unpack_rows
from convoy.wire.messages.stepping import Attach, Exchange, Guess, Inputs, Start

DECODER = msgspec.msgpack.Decoder(ToWorker)
LAYOUT = bytes(4), bytes(4)
ECHO = struct.pack("<iif24f", 0, 0, 1e9, 0.0, *[1e-4] * 23)
OTHER = frame(Attach("c", 1, 2, 0))


class Worker:
    """A stepper that has answered its first guess, and a master's end of its changes."""

    def __init__(self, folder, quirk="plain", **parameters):
        model, spec = unit(Bench(folder).model(quirk), **parameters)
        spec, self.sent, self.inputs = GroupSpec(STEP_S, (spec,), 1, 1), [], Changes(1)
        create = Create(Start("c", 1, False), spec, [model], False)
        cpu_s = itertools.count(0, 100).__next__  # steps seem costly, so scouts get all the time they need
        self.stepper = Stepper(create, lambda: Group(spec, [model], folder), self.sent.append, cpu_s)
        self.stepper._step_cost_s = 100
        self.stepper.receive(Exchange("c", None))
        self.agent, self.socket = socket.socketpair()
        self.outbox, self.signals = bytearray(), Changes(1)
        self.take(self.slowly(self.guess([0.0], layout=LAYOUT)))

    def guess(self, values, first_step=1, turn=1, **fields):
        return Guess("c", turn, first_step, len(values), self.inputs.pack(first_step, pack(values)), **fields)

    def take(self, scouted):
        first = self.inputs.first_step
        if scouted.consumed:
            self.inputs.unpack(first, scouted.count, scouted.consumed)
        return floats(self.signals.unpack(first, scouted.count, scouted.changes))

    def slowly(self, *messages):
        """The last thing that the stepper sends, once its scout is done."""
        for message in messages:
            self.stepper.receive(message)
        self.stepper.work()
        while scout := self.stepper.awaited_scout:
            select.select([scout[0]], [], [], 0.1)
            self.stepper.work()
        return self.sent[-1]

    def relay(self, data=b"", encode=encode, hold_s=60.0):
        self.agent.sendall(data)
        fd = self.socket.fileno()
        return relay(self.stepper.routine, fd, self.outbox, hold_s, DECODER.decode, encode)

    def quickly(self, data):
        """All that the relay sends. Another message then makes it return."""
        assert self.relay(data, lambda answer: self.agent.send(OTHER) and encode(answer)) == OTHER
        return Reader(msgspec.msgpack.Decoder(FromWorker)).feed(self.agent.recv(1 << 20))

    def has_sent(self):
        return bool(select.select([self.agent], [], [], 0)[0])


@pytest.fixture
def start(tmp_path):
    workers = []

    def start(*arguments, **parameters):
        (folder := tmp_path / str(len(workers))).mkdir()
        workers.append(Worker(folder, *arguments, **parameters))
        return workers[-1]

    yield start
    for worker in workers:
        worker.stepper.close()
        worker.agent.close()
        worker.socket.close()


def test_either_way_gives_the_same_answers(start):
    quick, slow, rng, step = start(), start(), random.Random(1), 0
    for number in range(60):
        values = [rng.choice([0.5, 0.5, rng.random()]) for _ in range(rng.choice([1, 3, 200]))]
        fields = {"number": number, "nudge": 1e-3, "echoes": rng.choice([b"", ECHO])}
        guesses = []
        for worker in quick, slow:
            guesses.append(guess := worker.guess(values, step + 1, **fields))
            if guess.echoes:
                guess.expected = worker.signals.pack(step + 1, pack(values))
        (ours,), theirs = quick.quickly(frame(guesses[0])), slow.slowly(guesses[1])
        assert quick.take(ours) == slow.take(theirs) and quick.inputs.rows == slow.inputs.rows
        assert (ours.count, ours.number, ours.failed) == (len(values), number, False)
        if count := rng.choice([0, 1, len(values)]):
            for worker in quick, slow:
                rows = worker.slowly(
                    Inputs("c", 1, step + 1, count, worker.inputs.rows[: 8 * count], 0, False)
                )
                assert unpack_rows(1, count, rows.rows) == worker.signals.rows[: 8 * count]
            step += count


@pytest.mark.parametrize(
    "data",
    [
        frame(Guess("c", 2, 1, 1, b"\1")),
        frame(Guess("c", 1, 2, 1, b"\1")),
        frame(Guess("c", 1, 1, 1, b"\1", layout=LAYOUT)),
        frame(Guess("c", 1, 1, 0, b"")),
        frame(Guess("c", 1, 1, 1, b"\1"))[:-1],
        b"\1",
        OTHER + frame(Guess("c", 1, 1, 1, b"\1")),
    ],
    ids=["turn", "step", "layout", "recall", "part", "byte", "behind another"],
)
def test_all_but_the_next_guess_comes_back_untouched(start, data):
    worker = start()
    assert worker.relay(data) == data
    assert not worker.stepper.routine.windows.guess and not worker.has_sent()


@pytest.mark.parametrize(
    "fields",
    [{"exact_count": 1}, {"exact_count": -1}, {"share": 2.0}, {"changes": b"\0\xff"}, {"count": 1 << 40}],
)
def test_a_guess_that_makes_no_sense_is_refused(start, fields):
    worker = start()
    with pytest.raises(ValueError):
        worker.relay(frame(msgspec.structs.replace(worker.guess([1.0]), **fields)))


@pytest.mark.parametrize("quirk", ["crash", "hang"])
def test_a_scout_that_ends_or_hangs_is_left_to_the_stepper(start, quirk):
    worker = start(quirk, at_step=-1, limit=10.0)
    worker.stepper._step_cost_s = 0.0 if quirk == "hang" else 100
    assert worker.relay(frame(worker.guess([1.0, 1e9]))) is None
    scouted = worker.slowly()
    assert scouted.failed and worker.take(scouted) == lag([1.0]) and not worker.stepper.routine


def test_real_rows_go_with_the_next_answer_but_do_not_wait_long_for_it(start):
    worker = start()
    os.kill(pid := worker.stepper.routine.scout.pid, signal.SIGSTOP)
    inputs = frame(Inputs("c", 1, 1, 1, pack([1.0]), 0, False))
    assert worker.relay(frame(worker.guess([1.0, 2.0])) + inputs) == inputs
    worker.stepper.receive(DECODER.decode(inputs[4:]))
    worker.stepper.work()
    worker.outbox += frame(outputs := worker.sent[-1])
    assert worker.relay(hold_s=0.01) is None and worker.outbox
    os.kill(pid, signal.SIGCONT)
    sent, scouted = worker.quickly(b"")
    assert sent == outputs and scouted.count and not worker.outbox
