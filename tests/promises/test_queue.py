"""Owners' seats are never exceeded, and the runs that wait for them go by priority, then submission."""

from collections import Counter

from support.checker import assert_promises_kept, until

from convoy.checker import queues
from convoy.checker.record import Record, _events
from convoy.fleet.chaos import RECORD_FOLDER, Options, stage


def has_shown_a_queue(folder):
    """In the record so far."""
    so_far, seen = Record(folder, _events(folder / "events.jsonl")), Counter()
    for rule in queues.seats_are_kept, queues.queue_keeps_its_order:
        list(rule(so_far, seen))
    return seen["models whose seats were all taken"] and seen["pairs of runs that had to start in order"]


def test_runs_take_the_last_seats_in_order(tmp_path):
    with stage(tmp_path, Options("exact", runs=1, steps=600, open_runs=14, seats=2)) as faults:
        until(faults.customers.running)
        until(lambda: has_shown_a_queue(tmp_path / RECORD_FOLDER), gap_s=1)
    seen = assert_promises_kept(tmp_path)
    assert seen["models whose seats were all taken"] and seen["pairs of runs that had to start in order"]
