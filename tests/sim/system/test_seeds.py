"""Random stories of the whole system must pass, and must fail once a bug is planted."""

import os
import subprocess
import sys
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
from support import toys

from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests as rq
from sim import plants
from sim.admission import WAITING_FROM
from sim.checker import Violation
from sim.faults import WIDER_FROM
from sim.seeds import failure
from sim.system.checker import Checker
from sim.system.cluster import Host
from sim.system.story import ERRING_FROM, IMAGES_FROM, MIXED_FROM, PURE_FROM, Story

SEEDS = 200


@pytest.mark.parametrize(
    "first",
    [
        *range(0, SEEDS, 10),
        *range(WIDER_FROM, WIDER_FROM + 30, 10),
        *range(MIXED_FROM, MIXED_FROM + 30, 10),
        *range(IMAGES_FROM, IMAGES_FROM + 30, 10),
        *range(PURE_FROM, PURE_FROM + 40, 10),
        *range(WAITING_FROM, WAITING_FROM + 20, 10),
        ERRING_FROM,
    ],
)
def test_seeds(first):
    assert [line for seed in range(first, first + 10) if (line := failure(Story, seed))] == []


def test_a_seed_repeats_itself_in_another_process():
    def trace(hash_seed):
        environment = {
            **os.environ,
            "PYTHONPATH": str(Path(__file__).parents[2]),
            "PYTHONHASHSEED": hash_seed,
        }
        command = [sys.executable, "-m", "sim.system", "--seed", "1"]
        return subprocess.run(command, env=environment, capture_output=True, check=True).stdout

    assert trace("1") == trace("2")


def violations(seeds=3000, aim=lambda story: None, passed_over=TimeoutError):
    for seed in range(seeds):
        with suppress(passed_over):  # only broken promises count
            try:
                aim(story := Story(seed))
                story.run()
            except Violation as violation:
                yield str(violation)


@pytest.mark.parametrize(
    ("plant", "words"),
    [
        (plants.no_fsync, "synced copies"),
        (plants.one_copy_is_enough, "only one copy"),
        (plants.an_input_one_step_late, "took step"),
        (plants.every_copy_is_decided_afresh, "answered in two ways"),
    ],
)
def test_a_planted_bug_is_caught(plant, words, monkeypatch):
    plant(monkeypatch)
    assert words in next(violations())


def swapping_disks(story):
    story.broker_faults, story.broker_gap_s = [story.swap_disk, story.partition, story.crash], 1.0


def stranding_masters(story):
    story.ambushed, story.traps, story.alertness = {"Attach"}, [story.strand], 0.5


def flawed_snapshots(story):
    story.host_faults, story.cluster.chances = [story.kill_worker], {"go wrong later": 1.0}


def pausing_brokers(story):
    story.broker_faults, story.broker_gap_s = [story.pause], 1.0


def losing_a_broker(story):
    story.broker_faults, story.broker_gap_s = [story.lose_for_good], 1.0


def one_loop(seed=0, **settings):
    """A story with no faults so far, in which a loop of two suppliers has been submitted."""
    story = Story(seed)
    story.cluster.tap, story.cluster.chances = None, {}
    for supplier in "left", "right":
        story.hosts[supplier] = Host(story.cluster, supplier, toys.interface(supplier), 0.04)
    story.clock.run(1.0)
    story.clients.submit([toys.ring(["left", "right"], 400, delay_steps=3)], **settings)
    return story


@pytest.mark.parametrize("is_planted", [True, False])
def test_a_proof_of_one_step_too_many_is_caught(is_planted, monkeypatch):
    if is_planted:
        plants.a_proof_of_one_step_too_many(monkeypatch)
    with pytest.raises(Violation, match="took step") if is_planted else nullcontext():
        one_loop(scouts=True).check_progress()


def with_an_unsaved_end():
    """A story whose master has appended the end of a run's log, and sends it to nobody."""
    story, cut_off = one_loop(scouts=False), []
    for name, machine in story.brokers.items():

        def append(log, kind, *rest, name=name, real=machine.logs.append):
            if kind == Kind.END and not cut_off:
                story.brokers[name].lets_out = lambda _, message: getattr(message, "log", None) != log
                cut_off.extend([name, log])
            return real(log, kind, *rest)

        machine.logs.append = append
    story.wait(lambda: cut_off, lambda: "the end being appended")
    return story, *cut_off


@pytest.mark.parametrize("is_planted", [True, False])
def test_a_status_that_ends_before_it_is_saved_is_caught(is_planted, monkeypatch):
    if is_planted:
        plants.a_status_ends_before_it_is_saved(monkeypatch)
    story, master, run = with_an_unsaved_end()
    check = story.checker.asking()
    with pytest.raises(Violation, match="not its saved end") if is_planted else nullcontext():
        check(*story.cluster.status([run], master))


@pytest.mark.parametrize("is_planted", [True, False])
def test_rows_that_end_before_the_end_is_saved_are_caught(is_planted, monkeypatch):  # bug 3524
    if is_planted:
        plants.an_end_before_it_is_saved(monkeypatch)
    story, master, run = with_an_unsaved_end()
    first_step = story.checker.runs[run].saved_step + 1
    check = story.checker.reading(run, first_step)
    with pytest.raises(Violation, match="ends early") if is_planted else nullcontext():
        if isinstance(page := story.cluster.ask(rq.GetRows(run, first_step), master), rq.Rows):
            check(page)


def test_a_run_that_starts_before_it_is_opened_is_caught(monkeypatch):
    plants.a_run_starts_once_it_is_admitted(monkeypatch)
    assert any("before it was opened" in (failure(Story, WAITING_FROM + n) or "") for n in range(10))


@pytest.mark.parametrize(
    ("plant", "aim"),
    [
        (plants.no_merge_at_start, swapping_disks),
        (plants.a_restored_copy_gives_new_rows, flawed_snapshots),
        (plants.no_fencing, pausing_brokers),
        (plants.no_fencing_at_hosts, stranding_masters),
    ],
)
def test_a_planted_bug_is_caught_under_the_faults_that_expose_it(plant, aim, monkeypatch):
    """Any seeds would do, but it would take dozens or hundreds of them."""
    plant(monkeypatch)
    # The system's own assertions may end a story first, which shows nothing of the checker.
    assert next(violations(aim=aim, passed_over=(TimeoutError, AssertionError)), None)


@pytest.mark.parametrize("digests", [True, False])
def test_only_the_digests_keep_the_rows_of_a_late_input_from_being_saved(digests, monkeypatch):
    monkeypatch.setattr(Checker, "unit_steps", lambda *_: True)  # which would see it first
    monkeypatch.setattr(Checker, "_check_takers", lambda *_: None)  # which needs that
    plants.an_input_one_step_late(monkeypatch)
    if not digests:
        plants.no_digest_check(monkeypatch)
    found = list(violations(8))
    assert found
    assert all(("does not repeat itself" if digests else "is not lockstep's") in text for text in found), (
        found
    )


def test_a_finished_copy_keeps_no_place_from_a_second_one_that_needs_its_host():
    assert failure(Story, ERRING_FROM + 39) is None
