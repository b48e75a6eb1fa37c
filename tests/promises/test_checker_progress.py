"""What the rule "others go on" counts as progress, and whom a worker's fault excuses."""

from collections import Counter
from itertools import chain, combinations, product
from random import Random

import pytest

from convoy.checker import outages
from convoy.checker.events import Fault, Rebuild, Run, Setup, Status, Submit, UnitOnHost
from convoy.checker.record import Record
from convoy.checker.victims import Victims

SCENARIO = 'step = 1\nstop = 100\n[units.u]\nmodel = "ash/toy"\n'
REPLAYED = Rebuild("u", 0, 5, number=2)


def halted(tmp_path, hosts, faults=(), computes=False, **cluster):
    """Which runs break the rule. Each has one unit on one of these hosts, and saves nothing for a minute."""
    names = [f"run{number}" for number in range(len(hosts))]
    (tmp_path / "scenarios").mkdir()
    (tmp_path / "scenarios/s.toml").write_text(SCENARIO)
    suppliers = {"ash-1": "ash", "ash-2": "ash", "birch-1": "birch"}
    setup = Setup(tag="t", brokers=["b"], hosts=suppliers, replicas=1, all_faults_recorded=True, **cluster)
    events = [Submit(asked_s=0, answered_s=0, key="k", scenarios=dict.fromkeys(names, "s.toml")), *faults]
    for at_s in range(1, 60):
        runs = [
            Run(name, name, "b", "running", 5, 100, units={"u": UnitOnHost("ash/toy", host)})
            for name, host in zip(names, hosts, strict=True)
        ]
        for run in runs:
            run.computed_step = 5 + at_s * computes
        events.append(Status(asked_s=at_s, answered_s=at_s + 0.1, targets=[], runs=runs))
    found = outages.others_go_on(Record(tmp_path, [setup, *events]), Counter())
    return [text.partition(":")[0] for text in found]


def paused_worker(shared=False, copies=None, began_s=0):
    times = {"began_s": began_s, "held_s": began_s, "lifted_s": 100, "ended_s": 100}
    return Fault(effect="worker", what="pause", nodes=["ash-1"], shared=shared, copies=copies, **times)


@pytest.mark.parametrize(
    ("cluster", "fault", "computes", "goes_on"),
    [
        ({}, None, True, False),
        ({"seats": 1}, None, True, True),
        ({"seats": 1}, None, False, False),
        ({}, ("ash-2", "outage"), True, True),
        ({}, ("ash-2", "outage"), False, False),
        ({}, ("ash-2", "drain"), True, False),
        ({}, ("birch-1", "outage"), True, False),
        ({"all_pure": True}, ("ash-2", "outage"), True, False),
        ({"all_pure": True}, ("ash-2", "worker"), True, True),
    ],
)
def test_computed_steps_count_only_for_want_of_a_second_copy(tmp_path, cluster, fault, computes, goes_on):
    faults = [outage(fault[0], 1, 2, effect=fault[1])] if fault else []
    assert halted(tmp_path, ["ash-1"], faults, computes, **cluster) == ([] if goes_on else ["run0"])


@pytest.mark.parametrize(("stands_from_s", "kept"), [(30, True), (100, False)])
def test_computed_steps_cease_to_count_once_the_run_has_saved_again(tmp_path, stands_from_s, kept):
    def status_at(at_s):
        return {"saved_step": standing(stands_from_s, 60)(at_s), "computed_step": at_s}

    assert keeps_the_rule(tmp_path, status_at, [outage("ash-2", 30, 31)]) == kept


def test_a_paused_worker_excuses_one_run_of_its_host(tmp_path):
    assert halted(tmp_path, ["ash-2", "ash-1", "ash-1"], [paused_worker()]) == ["run0", "run2"]


def test_a_paused_fork_server_excuses_the_runs_of_its_host(tmp_path):
    assert halted(tmp_path, ["ash-2", "ash-1", "ash-1"], [paused_worker(shared=True)]) == ["run0"]


@pytest.mark.parametrize(("copies", "unexcused"), [(1, ["run1", "run2"]), (2, ["run2"]), (3, [])])
def test_a_paused_driver_excuses_only_as_many_runs_as_it_had(tmp_path, copies, unexcused):
    assert halted(tmp_path, ["ash-1"] * 3, [paused_worker(True, copies, began_s=2)]) == unexcused


@pytest.mark.parametrize(
    ("faults", "unexcused"),
    [
        ([paused_worker()], 2),
        ([paused_worker()] * 2, 1),
        ([paused_worker(True, 2)], 1),
        ([paused_worker(), paused_worker(True, 2)], 0),
        ([paused_worker(True)], 0),
    ],
)
def test_a_workers_fault_excuses_rebuilds_in_only_as_many_runs_as_it_served(tmp_path, faults, unexcused):
    setup = Setup(tag="t", brokers=["b"], hosts={"ash-1": "ash"}, replicas=1, all_faults_recorded=True)
    fields = {"units": {"u": UnitOnHost("ash/toy", "ash-1")}, "recoveries": [REPLAYED]}
    runs = [Run(name, name, "b", "finished", 100, 100, **fields) for name in "abc"]
    events = [
        Submit(asked_s=0, answered_s=0, key="k", scenarios=dict.fromkeys("abc", "s.toml")),
        Status(asked_s=200, answered_s=200, targets=[], runs=runs, final=True),
    ]
    record = Record(tmp_path, [setup, *faults, *events])
    assert len(list(outages.only_lost_units_are_rebuilt(record))) == unexcused


def test_runs_are_shared_out_among_faults_whenever_they_can_be():
    random = Random(1)
    for _ in range(300):
        most = {fault: random.randint(1, 2) for fault in range(3)}
        runs = {
            run: (random.sample(range(3), random.randint(1, 3)), random.choice([1, 1, 2])) for run in "abc"
        }
        ways = product(*(combinations(*each) for each in runs.values()))
        victims = Victims(most)
        found = all(
            victims.add(run, {*faults}) for run, (faults, count) in runs.items() for _ in range(count)
        )
        assert found == any(Counter(chain(*way)) <= Counter(most) for way in ways)


def slow_start(tmp_path, model, until_s, lost=None, saved_step=-1):
    """Whether a run that stands on ash-1 until then keeps the rule, if `model` takes 30 s to start."""
    (tmp_path / "scenarios").mkdir()
    (tmp_path / "scenarios/s.toml").write_text(SCENARIO)
    hosts = {"ash-1": "ash", "ash-2": "ash", "birch-1": "birch"}
    setup = Setup(
        tag="t", brokers=["b"], hosts=hosts, replicas=1, all_faults_recorded=True, start_s={model: 30}
    )
    events = [Submit(asked_s=0, answered_s=0, key="k", scenarios={"run": "s.toml"})]
    if lost:
        times = {"began_s": 30, "held_s": 30, "lifted_s": 31, "ended_s": 31}
        events.append(Fault(effect="outage", what="kill", nodes=[lost], **times))
    for at_s in range(1, until_s):
        run = Run("run", "run", "b", "running", saved_step, 100, units={"u": UnitOnHost("ash/toy", "ash-1")})
        events.append(Status(asked_s=at_s, answered_s=at_s + 0.1, targets=[], runs=[run]))
    return not list(outages.others_go_on(Record(tmp_path, [setup, *events]), Counter()))


@pytest.mark.parametrize(
    ("model", "until_s", "lost", "saved_step", "kept"),
    [
        ("ash/toy", 45, None, -1, True),
        ("ash/toy", 45, None, 100, True),
        ("ash/toy", 50, None, -1, False),
        ("ash/toy", 25, None, 5, False),
        ("ash/other", 25, None, -1, False),
        ("ash/toy", 75, "ash-1", -1, True),
        ("ash/toy", 110, "ash-1", -1, False),
        ("ash/toy", 75, "ash-2", -1, False),
        ("ash/toy", 75, "birch-1", -1, False),
    ],
)
def test_a_models_start_is_excused_for_its_own_run_and_once_for_each_copy(
    tmp_path, model, until_s, lost, saved_step, kept
):
    assert slow_start(tmp_path, model, until_s, lost, saved_step) == kept


def keeps_the_rule(tmp_path, status_at, faults=()):
    """Of one run that is watched for 200 s, and whose model takes 30 s to start."""
    (tmp_path / "scenarios").mkdir()
    (tmp_path / "scenarios/s.toml").write_text(SCENARIO)
    hosts, start_s = {"ash-1": "ash", "ash-2": "ash", "birch-1": "birch"}, {"ash/toy": 30}
    setup = Setup(tag="t", brokers=["b"], hosts=hosts, replicas=1, all_faults_recorded=True, start_s=start_s)
    events = [setup, Submit(asked_s=0, answered_s=0, key="k", scenarios={"run": "s.toml"}), *faults]
    for at_s in range(1, 200):
        units = {"u": UnitOnHost("ash/toy", "ash-1")}
        run = Run("run", "run", "b", steps=1000, units=units, **{"state": "running", **status_at(at_s)})
        events.append(Status(asked_s=at_s, answered_s=at_s + 0.1, targets=[], runs=[run]))
    return not list(outages.others_go_on(Record(tmp_path, events), Counter()))


@pytest.mark.parametrize(("stands_from_s", "kept"), [(30, True), (150, False)])
def test_an_excuse_lapses_once_the_run_has_saved_again(tmp_path, stands_from_s, kept):
    cut = Fault(effect="outage", what="kill", nodes=["ash-1"], began_s=30, held_s=30, lifted_s=31, ended_s=31)

    def status_at(at_s):
        saved_step = stands_from_s if 0 <= at_s - stands_from_s < 30 else at_s
        return {"saved_step": saved_step, "recoveries": [REPLAYED] * (at_s >= 60)}

    assert keeps_the_rule(tmp_path, status_at, [cut]) == kept


def outage(node, from_s, to_s, what="kill", effect="outage"):
    times = {"began_s": from_s, "held_s": from_s, "lifted_s": to_s, "ended_s": to_s}
    return Fault(effect=effect, what=what, nodes=[node], **times)


def standing(from_s, seconds):
    return lambda at_s: from_s if 0 <= at_s - from_s < seconds else at_s


def test_a_fault_that_cost_no_copy_excuses_no_start(tmp_path):
    faults = [outage("ash-1", 30, 31)]
    assert not keeps_the_rule(tmp_path, lambda at_s: {"saved_step": standing(30, 30)(at_s)}, faults)


def test_faults_elsewhere_leave_no_room_for_a_second_start(tmp_path):
    faults = [outage("birch-1", at_s, at_s + 1) for at_s in (20, 35)]
    assert not keeps_the_rule(tmp_path, lambda at_s: {"saved_step": -1 if at_s < 62 else at_s}, faults)


def test_excuses_do_not_add_up_in_the_second_computation(tmp_path):
    def status_at(at_s):
        return {"saved_step": 1000, "repeated_step": standing(150, 30)(at_s)}

    assert not keeps_the_rule(tmp_path, status_at, [outage("ash-2", at_s, at_s + 1) for at_s in (20, 50)])


@pytest.mark.parametrize(("period_s", "kept"), [(1000, True), (50, False)])
def test_a_second_computation_that_keeps_beginning_again_is_no_progress(tmp_path, period_s, kept):
    def status_at(at_s):
        return {"saved_step": 1000, "repeated_step": at_s % period_s}

    assert keeps_the_rule(tmp_path, status_at) == kept


def test_a_stall_of_a_moment_earns_no_second_start(tmp_path):
    def status_at(at_s):
        return {"saved_step": -1 if at_s < 75 else at_s, "state": "stalled" if at_s == 35 else "running"}

    assert not keeps_the_rule(tmp_path, status_at, [outage("birch-1", 34, 36)])


@pytest.mark.parametrize(("until_s", "kept"), [(95, True), (105, False)])
def test_a_stall_puts_off_a_start_that_has_not_begun(tmp_path, until_s, kept):
    def status_at(at_s):
        return {"saved_step": -1 if at_s < until_s else at_s, "state": "stalled" if at_s < 50 else "running"}

    faults = [outage(host, 0, 50) for host in ("ash-1", "ash-2")]
    assert keeps_the_rule(tmp_path, status_at, faults) == kept


@pytest.mark.parametrize(("recovered_s", "kept"), [(70, True), (35, False)])
def test_a_recovery_leaves_no_time_over(tmp_path, recovered_s, kept):
    def status_at(at_s):
        return {"saved_step": standing(40, 30)(at_s), "recoveries": [REPLAYED] * (at_s >= recovered_s)}

    assert keeps_the_rule(tmp_path, status_at, [outage("ash-1", 30, 31)]) == kept


@pytest.mark.parametrize(("from_s", "seconds", "kept"), [(100, 36, True), (100, 37, False), (105, 7, False)])
def test_the_second_computation_gets_its_models_time_to_start_and_no_more(tmp_path, from_s, seconds, kept):
    """Any run may stand for 6 of these statuses."""

    def status_at(at_s):
        repeated_step = max(standing(from_s, seconds)(at_s) - 100, 0)
        return {"saved_step": at_s if at_s < 100 else 1000, "repeated_step": repeated_step}

    assert keeps_the_rule(tmp_path, status_at) == kept


@pytest.mark.parametrize(("until_s", "kept"), [(70, True), (80, False)])
def test_a_second_copy_that_is_lost_after_the_last_step_gets_one_start(tmp_path, until_s, kept):
    def status_at(at_s):
        saved_step = standing(30, until_s - 30)(at_s)
        return {"saved_step": saved_step, "repeated_step": saved_step, "computed_step": 1000}

    assert keeps_the_rule(tmp_path, status_at, [outage("ash-2", 30, 31)]) == kept


@pytest.mark.parametrize(
    ("effect", "what", "kept"),
    [
        ("outage", "kill", True),
        ("outage", "cut", False),
        ("outage", "pause", False),
        ("partial", "one way", False),
        ("worker", "kill worker 7", True),
        ("worker", "pause worker 7", False),
    ],
)
def test_a_second_of_silence_costs_no_copy(tmp_path, effect, what, kept):
    faults = [outage("ash-1", 20, 21, what, effect)]
    assert keeps_the_rule(tmp_path, lambda at_s: {"saved_step": -1 if at_s < 60 else at_s}, faults) == kept


def test_a_move_excuses_no_start(tmp_path):
    def status_at(at_s):
        return {"saved_step": standing(30, 30)(at_s), "moves": [REPLAYED] * (at_s >= 60)}

    assert not keeps_the_rule(tmp_path, status_at, [outage("ash-1", 30, 31, "drain", "drain")])


def test_a_run_that_queues_again_earns_no_second_start(tmp_path):
    def status_at(at_s):
        return {"saved_step": -1 if at_s < 75 else at_s, "state": "running" if at_s % 5 else "queued"}

    assert not keeps_the_rule(tmp_path, status_at)


@pytest.mark.parametrize(
    ("sites", "out", "have_moved", "excused"),
    [
        ("xxyz", "ab", True, False),
        ("xxyz", "bc", True, True),
        ("xxyy", "ab", True, True),
        ("xxyz", "ab", False, True),
    ],
)
def test_the_loss_of_one_of_three_sites_excuses_no_stall(tmp_path, sites, out, have_moved, excused):
    (tmp_path / "scenarios").mkdir()
    (tmp_path / "scenarios/s.toml").write_text(SCENARIO)
    setup = Setup(tag="t", brokers=list("abcd"), hosts={"ash-1": "ash"}, replicas=3, all_faults_recorded=True)
    setup.sites, setup.logs_follow_sites = dict(zip("abcd", sites, strict=True)), have_moved
    events = [
        Submit(asked_s=0, answered_s=0, key="k", scenarios={"run": "s.toml"}),
        Fault(effect="outage", what="kill", nodes=list(out), began_s=0, held_s=0, lifted_s=99, ended_s=99),
    ]
    runs = [Run("run", "run", "b", "stalled", None, 100)]
    events += [Status(asked_s=at_s, answered_s=at_s + 0.1, targets=[], runs=runs) for at_s in range(1, 30)]
    assert bool(list(outages.others_go_on(Record(tmp_path, [setup, *events]), Counter()))) != excused
