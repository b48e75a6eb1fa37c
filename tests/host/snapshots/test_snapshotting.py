"""When a host's copies write snapshots, and what they expect a recovery to take."""

from itertools import count
from pathlib import Path
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from convoy.host.base.worker_messages import Saved
from convoy.host.load.shared_replay_cost import SharedReplays
from convoy.host.snapshots.schedule import Snapshotting, take_due
from convoy.wire.messages.stepping import FromKept

MB = 1_000_000
LINK_BYTES_S = 25 * MB
SETTINGS = {"cores": 4, "recovery_target_s": 5, "link_mbit_s": 200, "data": Path("/data")}


class Machine:
    """A shell whose transfers end when a test says so."""

    def __init__(self, vault="/shared"):
        self.config = SimpleNamespace(shares_vault=vault == "/shared", **SETTINGS)
        self.time_s, self.numbers, self.heir_cores = 0.0, count(), 16
        self.files, self.uploads, self.fetches = set(), [], []

    def now_s(self):
        return self.time_s

    def new_file(self):
        self.files.add(file := Path(str(next(self.numbers))))
        return file

    def discard(self, file):
        self.files.remove(file)

    def store(self, run, group, step, file, origin, done):
        self.discard(file)
        self.uploads.append((step, done))

    def fetch(self, run, group, at_most_step, to, origin, done):
        self.fetches.append((origin, done))

    def transfer_s(self, size_bytes):
        return size_bytes / LINK_BYTES_S


class Copy:
    def __init__(self, machine, size_bytes, name="c"):
        spec = SimpleNamespace(input_cells=0, output_cells=0)
        place = SimpleNamespace(copy=name, run="run", group=0, spec=spec, memory_bytes=size_bytes)
        place.customer = "korvath"
        self.size_bytes, self.step, self.asked = size_bytes, 0, []
        self.own = Snapshotting(place, machine, machine.config, True, self.asked.append)

    def recovery_s(self):
        return self.own.cost.recovery_s

    def answer(self):
        if self.asked:
            self.asked.clear()
            self.own.note_written(Saved(self.step, self.size_bytes, 0.0))


def started(machine, *sizes_bytes):
    copies = [Copy(machine, size_bytes) for size_bytes in sizes_bytes]
    for copy in copies:
        copy.own.keep_origin()
        copy.answer()
    return copies


def tick(machine, copies, cpu_s, saved=True):
    """A second, in which each copy takes 1,000 steps."""
    machine.time_s += 1
    for copy in copies:
        copy.step += 1000
        copy.own.cost.note_steps(copy.step - 999, 1000, cpu_s - 0.001)  # the rest is the master's
        copy.own.note_saved(copy.step if saved else 0)
    replays = SharedReplays([copy.own.cost.replay_s for copy in copies], machine.heir_cores)
    take_due([copy.own for copy in copies], replays, machine.config, machine.time_s)
    for copy in copies:
        copy.answer()


def test_a_hundred_states_of_a_megabyte_do_not_wait_for_each_other():
    machine = Machine()
    copies = started(machine, *[MB] * 100)
    tick(machine, copies, 0.1)
    tick(machine, copies, 0.1)
    assert len(machine.uploads) == 100


def test_large_snapshots_are_written_when_their_turn_comes_and_small_ones_do_not_wait():
    machine = Machine()
    copies = started(machine, 50 * MB, 50 * MB)
    for _ in range(50):
        tick(machine, copies, 1)
    ((step, done),) = machine.uploads
    assert step == 3000  # the first at which a replay takes longer than the fetch
    done(17 * MB)
    tick(machine, copies, 1)
    copies += started(machine, 100)
    for _ in range(5):
        tick(machine, copies, 1)
    assert [step for step, _ in machine.uploads] == [3000, 51_000, 1000]


def test_a_stalled_run_does_not_stop_the_hosts_other_large_snapshots():
    machine = Machine()
    copies = started(machine, 50 * MB, 50 * MB)
    for _ in range(20):
        tick(machine, copies, 1, saved=False)
    tick(machine, copies, 1)
    assert len(machine.uploads) == 2


def test_the_expected_recovery_counts_all_that_the_link_must_carry_and_the_steps_since():
    machine = Machine()
    copies = started(machine, 50 * MB, 50 * MB)
    for number in range(2):
        while len(machine.uploads) == number:
            tick(machine, copies, 1)
        assert copies[number].recovery_s() == pytest.approx(machine.time_s)
        machine.uploads[number][1](25 * MB)
    tick(machine, copies, 1)
    assert copies[1].recovery_s() == pytest.approx(2 + machine.time_s - machine.uploads[1][0] / 1000)


@pytest.mark.parametrize("vault", ["/shared", "/data/vault"])
def test_a_vault_that_is_down_or_dies_with_the_host_shortens_no_expected_recovery(vault):
    machine = Machine(vault)
    (copy,) = started(machine, 100)
    for size_bytes in 100, None:
        while not machine.uploads:
            tick(machine, [copy], 1)
        machine.uploads.pop()[1](size_bytes)
        assert (copy.recovery_s() == pytest.approx(machine.time_s)) == (vault != "/shared" or not size_bytes)


def test_a_kept_state_is_not_fetched_into_the_file_that_a_fruitless_fetch_is_deleting():
    machine, files, targets = Machine(), [], []
    machine.fetch_kept = lambda name, patience_s, to, done: (targets.append(to), done(MB))
    copy = Copy(machine, MB)
    copy.own.fetch(1000, FromKept("other", 500, True, 0.0), files.append)
    (first,) = machine.files
    machine.fetches[0][1](None)
    assert files == targets != [first]
    copy.own.close()
    assert not machine.files


def test_a_large_copy_writes_its_origin_before_it_fetches_and_leaves_no_file():
    machine, files = Machine(), []
    copy = Copy(machine, 50 * MB)
    copy.own.fetch(1000, None, files.append)
    origin = Path(copy.asked[0].path)
    assert not machine.fetches
    copy.answer()
    assert machine.fetches[0][0] == origin
    copy.own.close()
    machine.fetches[0][1](17 * MB)
    assert (files, machine.files) == ([], set())


@pytest.mark.parametrize(
    ("cpu_s", "heir_cores", "seconds"),
    [(0.15, 1, 1), (0.15, 10, 2), (0.15, 40, 4), (0.07, 4, 2), (0.07, 40, 8)],
)
def test_snapshots_are_due_once_all_the_hosts_replays_together_would_take_too_long(
    cpu_s, heir_cores, seconds
):
    machine = Machine()
    machine.heir_cores = heir_cores
    copies = started(machine, *[100] * 20)
    while not machine.files:
        tick(machine, copies, cpu_s)
    assert (machine.time_s, len(machine.files)) == (seconds, 20)


@pytest.mark.parametrize(("cpu_s", "counts"), [(0.069, [0]), (0.105, range(30, 70)), (0.141, [100])])
def test_on_a_crowded_host_copies_take_their_turns_between_70_and_140_ms_of_replay(cpu_s, counts):
    machine = Machine()
    machine.heir_cores = 1
    tick(machine, [Copy(machine, 100, f"c{number}") for number in range(100)], cpu_s)
    assert len(machine.files) in counts


def test_a_cheap_copy_among_costly_ones_takes_no_snapshot_that_costs_more_than_it_saves():
    machine = Machine()
    machine.heir_cores = 1
    cheap, *costly = started(machine, *[100] * 300)
    for copy in costly:
        copy.own.cost.note_steps(1, 1000, 1.0)
    cheap.own.cost.note_steps(1, 1000, 0.01)
    replays = SharedReplays([copy.own.cost.replay_s for copy in (cheap, *costly)], 1)
    assert [copy.own.is_due(replays, 0.5, 0.0) for copy in (cheap, costly[0])] == [False, True]


@given(st.lists(st.integers(1, 40), min_size=1, max_size=12), st.integers(1, 4))
@settings(derandomize=True)
def test_a_crowds_estimate_is_never_longer_than_sharing_the_cores_takes_and_exact_for_one(replays_s, cores):
    left_s, now_s, replays = sorted(replays_s), 0.0, SharedReplays(replays_s, cores)
    for replay_s in sorted(replays_s):
        now_s += left_s[0] * max(len(left_s) / cores, 1)
        left_s = [each - left_s[0] for each in left_s[1:]]
        assert replay_s <= replays.shared_s(replay_s) <= now_s + 1e-9
        assert cores > 1 or replays.shared_s(replay_s) == pytest.approx(now_s)


def test_a_snapshot_is_stored_as_soon_as_its_step_is_saved_and_the_next_lies_a_margin_later():
    machine = Machine()
    (copy,) = started(machine, 100)
    steps, replays_s = [], {}
    for copy.step in range(1, 300):
        copy.own.cost.note_steps(copy.step, 1, 1.0)
        copy.own.note_saved(copy.step - 1)
        take_due([copy.own], SharedReplays([], 1), machine.config, 0.0)
        copy.answer()
        for step, done in machine.uploads[len(steps) :]:
            assert step == copy.step - 1
            steps.append(step)
            done(100)
        replays_s[copy.step] = round(copy.own.cost.replay_s)
    assert steps == [64, 128, 192, 256]
    assert [replays_s[step] for step in (128, 129, 192, 193)] == [128, 65, 128, 65]
