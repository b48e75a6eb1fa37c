"""Each record of drafts' warnings covers only its own steps, and a new master pieces them together."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from support import banded, toys

from convoy.master.runlog import Unreadable
from convoy.master.warning_count import WarningCount
from convoy.wire.formats.records import Kind
from convoy.wire.formats.warned_steps import pack

PLAN = banded.plan_of(toys.ring(["ash", "birch"], 10_000))


class Log:
    def __init__(self):
        self.records, self.damaged_mark = [], None

    def append(self, kind, mark, data):
        assert mark >= (self.last(kind) or [0])[0]
        self.records.append((kind, mark, data))
        return len(self.records)

    def read(self, kind, from_mark, limit_bytes):
        found = [(mark, data) for own, mark, data in self.records if own == kind and mark >= from_mark][:1]
        return [each for each in found if each[0] != self.damaged_mark]

    def last(self, kind):
        return next(((mark, data) for own, mark, data in reversed(self.records) if own == kind), None)


def block(first, count, steps):
    bits = sum(1 << (step - first) for step in steps if first <= step < first + count)
    return SimpleNamespace(first_step=first, count=count, warned=pack({0: bits} if bits else {}))


@pytest.mark.parametrize("seed", range(40))
def test_a_new_master_knows_just_the_stored_steps_warnings(seed):
    random, log, warned, saved, stored = Random(seed), Log(), [set(), set()], 0, 0
    counter = WarningCount(PLAN, log, saved, stored)
    for _ in range(60):
        count, before = random.randint(1, 20), stored
        steps = range(stored + 1, stored + 1 + count)
        for group, own in enumerate(warned):
            own.update(random.sample(steps, random.choice([0, 0, 1, count // 2])))
            counter.take(group, block(steps.start, count, own))
        counter.write_drafts(stored := stored + count)
        if random.random() < 0.2:
            counter.write(saved := random.randint(saved, before))
        if random.random() < 0.3:  # the last drafts may be lost, or all be taken back
            stored = random.choice([stored, before, saved])
            warned = [{step for step in own if step <= stored} for own in warned]
            counter = WarningCount(PLAN, log, saved, stored)
            for group, own in enumerate(warned):
                assert counter.difference(group, block(1, stored + 50, own)) is None


def test_a_record_of_an_earlier_release_counts_until_a_newer_has_its_steps():
    log, steps = Log(), {3, 9, 12}
    log.append(Kind.DRAFT_WARNINGS, 0, msgpack.encode({"first_step": 1, "groups": {1: pack({0: 0x104})}}))
    counter = WarningCount(PLAN, log, 0, 10)
    counter.take(1, block(11, 5, steps))
    counter.write_drafts(15)
    assert WarningCount(PLAN, log, 0, 15).difference(1, block(1, 15, steps)) is None


def test_a_new_master_waits_for_a_record_that_is_being_repaired():
    counter = WarningCount(PLAN, log := Log(), 0, 0)
    for step in 1, 2, 3:
        counter.take(0, block(step, 1, {step}))
        counter.write_drafts(step)
    log.damaged_mark = 2
    with pytest.raises(Unreadable):
        WarningCount(PLAN, log, 0, 3)
