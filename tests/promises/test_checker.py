"""The checker passes a true record, and catches each way of doctoring it."""

import copy
import json
import shutil

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from support.fleets import convoy, running

from convoy.checker import bits
from convoy.checker.events import (
    Call,
    Cancel,
    Delete,
    End,
    Exit,
    Fault,
    Hosts,
    Inspection,
    Late,
    Loop,
    Rebuild,
    Rows,
    Status,
    Submit,
    Watched,
)
from convoy.checker.record import Record, Writer
from convoy.checker.verdict import judge

pytestmark = pytest.mark.xdist_group("checker")


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    """A record without faults, made as it is of a cluster on other machines, and its expected rows."""
    folder = tmp_path_factory.mktemp("truth")
    with running(folder, "exact", steps=1000) as night:
        options = "--dir", folder / "record", "--models", folder / "models", "--seconds", 3, "--seed", 2
        night.convoy("fleet", "record", *night.scenarios, *options)
    record = Record.read(folder / "record")
    return record, bits.references(record)


def test_the_true_record_passes(truth):
    verdict = json.loads(convoy("fleet", "verify", truth[0].folder, "--json").stdout)
    assert verdict["seen"]["runs finished"] and "others go on" in verdict["unchecked"]


def test_a_damaged_record_is_refused(tmp_path):
    (tmp_path / "faults.jsonl").write_text('\n{"event": "fault"}\n')
    assert "faults.jsonl: line 2" in convoy("fleet", "verify", tmp_path, expect=2).stderr


@pytest.mark.parametrize("kept", [0.5, 0.999])
def test_a_record_that_is_still_being_written_is_refused(truth, tmp_path, kept):
    lines = (truth[0].folder / "events.jsonl").read_bytes().splitlines(keepends=True)
    count = int(len(lines) * kept)
    (tmp_path / "events.jsonl").write_bytes(b"".join(lines[:count]) + lines[count][:20])
    assert "the record is unfinished" in convoy("fleet", "verify", tmp_path, expect=2).stderr


def test_a_record_of_the_first_release_ends_with_its_final_status(tmp_path):
    setup = '{"event":"setup","tag":"t","brokers":[],"hosts":{},"replicas":3,"all_faults_recorded":false}\n'
    (tmp_path / "events.jsonl").write_text(setup)
    with pytest.raises(ValueError, match="unfinished"):
        Record.read(tmp_path)
    final = '{"event":"status","asked_s":1,"answered_s":2,"targets":[],"final":true}\n'
    (tmp_path / "events.jsonl").write_text(setup + final)
    assert Record.read(tmp_path).all(Status)


def with_fault_list(truth, tmp_path, *lines):
    shutil.copytree(truth[0].folder, tmp_path, dirs_exist_ok=True)
    header = "effect,nodes,began_s,held_s,lifted_s,ended_s,what"
    (tmp_path / "faults.csv").write_text("\n".join([header, *lines]))
    return Record.read(tmp_path)


def test_a_list_of_faults_switches_the_rules_on(truth, tmp_path):
    record = with_fault_list(
        truth, tmp_path, "outage,eastwork,1,2,3,4,", "", "outage,broker-1 broker-2,5,6,1e12,1e12,cut"
    )
    verdict = judge(record)
    assert record.all(Fault)[0].nodes == ["eastwork-1", "eastwork-2"]
    assert verdict.broken["minorities show null"] and "others go on" in verdict.broken


def test_a_list_of_faults_may_add_a_broker_and_remove_a_founder(truth, tmp_path):
    record = with_fault_list(
        truth,
        tmp_path,
        "guest,broker-4,1,2,1e12,1e12,",
        "outage,broker-4,3,3,4,4,",
        "removal,broker-1,5,5,6,6,",
    )
    for call in record.all(Call):
        if call.broker == "broker-1" and (isinstance(call, Hosts) or getattr(call, "alone", False)):
            call.error = "no answer"
    broken = judge(record).broken
    assert broken["brokers agree in the end"] == broken["hosts end empty"] == []
    record.events.pop()
    assert judge(record).broken["brokers agree in the end"]


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("outage,broker-9,1,2,3,4,", "no broker, host or supplier called broker-9"),
        ("outage,,1,2,3,4,", "names no node"),
        ("outage,broker-1,1,3,2,4,", "must not go down"),
        ("outage,broker-1,1,nan,3,4,", "must not go down"),
        ("outage,broker-1,noon,2,3,4,", "began_s"),
        ("crash,broker-1,1,2,3,4,", "effect"),
        ("outage,broker-1,1,2", "4 fields"),
    ],
)
def test_a_mistake_in_the_list_of_faults_is_refused(truth, tmp_path, line, complaint):
    with pytest.raises(ValueError, match=f"faults.csv: line 2: .*{complaint}"):
        with_fault_list(truth, tmp_path, line)


def watched(record):
    record.setup.all_faults_recorded = True
    record.events += [Watched(node=node, at_s=0) for node in (*record.setup.brokers, *record.setup.hosts)]
    return record.all(End)[0].at_s - 0.001


def test_nodes_count_as_staying_up_only_if_all_were_watched(truth):
    record = copy.deepcopy(truth[0])
    at_s = watched(record)
    times = {"began_s": at_s, "held_s": at_s, "lifted_s": at_s, "ended_s": at_s}
    record.events.append(Fault(effect="outage", what="kill", nodes=["broker-1"], **times))
    record.events += [
        Exit(node="broker-1", at_s=at_s, status=-9),
        Exit(node="broker-2", at_s=at_s + 1, status=0),
    ]
    assert judge(record, truth[1]).broken["nodes stay up"] == []
    record.events.remove(record.all(Watched)[-1])
    assert "nodes stay up" in judge(record, truth[1]).unchecked


def finished(record):
    return next(run for run in record.final_runs() if run.state == "finished")


def running_statuses(record):
    """Of one run that finished."""
    return [(call, run) for call, run in record.sightings()[finished(record).id] if run.state == "running"]


def afterwards(record, kind, **fields):
    at_s = max(call.answered_s for call in record.all(Call)) + 1
    record.events.append(kind(asked_s=at_s, answered_s=at_s, **fields))


def shown_afterwards(record, **changes):
    batch = [run for run in record.final_runs() if run.batch == finished(record).batch]
    afterwards(record, Status, targets=[], runs=[replace(run, **changes) for run in batch])


def final_rows(record):
    return next(fetch for fetch in record.all(Rows) if fetch.final and fetch.run == finished(record).id)


def rewrite_rows(record, tmp_path, change):
    fetch = final_rows(record)
    table = record.piece(fetch.pieces[0])
    column = pa.array(change(table["east.x"].to_numpy().copy()))
    (name,) = Writer(tmp_path).keep(table.set_column(1, "east.x", column))
    fetch.pieces = [str(tmp_path / "rows" / name)]


def one_bit_is_flipped(record, tmp_path):
    def flip(values):
        values.view(np.uint64)[700] ^= 1
        return values

    rewrite_rows(record, tmp_path, flip)


def a_signal_is_one_step_late(record, tmp_path):
    rewrite_rows(record, tmp_path, lambda values: np.concatenate([values[:1], values[:-1]]))


def the_saved_step_falls(record, _):
    shown_afterwards(record, state="running", saved_step=999)


def a_fetch_is_shorter_than_the_saved_step(record, _):
    afterwards(record, Rows, run=finished(record).id, count=0)


def null_is_shown_as_running(record, _):
    shown_afterwards(record, state="running", saved_step=None)


def a_finished_run_is_cancelled_later(record, _):
    shown_afterwards(record, state="cancelled")


def a_batch_is_doubled(record, _):
    submit = next(submit for submit in record.all(Submit) if submit.batch)
    record.events.append(replace(submit, batch="b2", ids={name: f"b2-{name}" for name in submit.ids}))


def a_batch_lacks_a_run(record, _):
    for submit in record.all(Submit):
        submit.scenarios[f"{submit.key}-9"] = next(iter(submit.scenarios.values()))
        submit.ids = {}
        submit.batch = None


def a_bad_batch_is_stored(record, _):
    for submit in record.all(Submit):
        submit.valid = False


def an_accepted_batch_is_gone(record, _):
    batch = finished(record).batch
    for status in record.all(Status):
        status.runs = [run for run in status.runs if not (status.final and run.batch == batch)]


def a_broker_denies_a_batch(record, _):
    afterwards(record, Status, targets=[finished(record).batch], error="no such batch", refused=True)


def a_cancelled_run_goes_on(record, _):
    call, run = running_statuses(record)[0]
    times = {"asked_s": call.asked_s, "answered_s": call.answered_s}
    record.events.append(Cancel(**times, target=run.id, runs=[replace(run, state="cancelled")]))


def a_confirming_run_finishes(record, _):  # bug 5985
    done = finished(record)
    times = {"asked_s": 0.0, "answered_s": 0.0}
    shown = replace(done, state="running", saved_step=-1, notes=["It is cancelled, and ends once"])
    record.events.append(Cancel(**times, target=done.id, runs=[shown]))


def a_run_fails(record, _):
    finished(record).state = "failed"


def rows_are_gone_at_the_end(record, _):
    final_rows(record).error = "no answer"


def all_the_time(record, nodes):
    """Slows the record's clock, so that there is time to notice, and has the nodes out throughout."""
    for call in record.all(Call):
        call.asked_s, call.answered_s = call.asked_s * 1000, call.answered_s * 1000
    record.setup.all_faults_recorded = True
    times = {"began_s": 0, "held_s": 0, "lifted_s": 1e18, "ended_s": 1e18}
    record.events.append(Fault(effect="outage", what="cut", nodes=nodes, **times))


def a_minority_shows_a_step(record, _):
    all_the_time(record, ["broker-1", "broker-2"])


def a_run_goes_on_without_its_supplier(record, _):
    all_the_time(record, ["eastwork-1", "eastwork-2"])


def a_run_stalls_for_another_supplier(record, _):
    all_the_time(record, ["stranger-1"])
    running_statuses(record)[-1][1].state = "stalled"


def a_run_stands_still(record, _):
    all_the_time(record, ["broker-1"])
    for _, run in running_statuses(record):
        run.saved_step = 0


def a_run_stands_still_for_a_while(record, _):
    all_the_time(record, ["stranger-1"])
    _, (first, before), *later, _ = running_statuses(record)
    run = next(run for call, run in later if call.asked_s > first.answered_s + 5)
    run.saved_step = before.saved_step


def two_runs_share_a_seat(record, _):
    record.setup.all_faults_recorded, record.setup.seats = True, 1


def a_run_jumps_the_queue(record, _):
    """A twin with a higher priority is queued all the time."""
    all_the_time(record, ["stranger-1"])
    record.events.remove(record.all(Fault)[0])
    run = finished(record)
    submit = record.submits()[run.name]
    scenarios = {"twin": submit.scenarios[run.name]}
    record.events.append(replace(submit, scenarios=scenarios, priority=9, asked_s=0, answered_s=0))
    twin = replace(run, id="twin", name="twin", state="queued", saved_step=-1)
    record.events += [Status(asked_s=at_s, answered_s=at_s, targets=[], runs=[twin]) for at_s in (1, 1e17)]


def a_unit_on_a_sound_host_is_rebuilt(record, _):
    all_the_time(record, ["westwork-1"])
    finished(record).recoveries.append(Rebuild("east", 0, 10))


def an_isolated_broker_shows_a_step(record, _):
    all_the_time(record, ["broker-1"])


def a_sound_broker_is_silent(record, _):
    all_the_time(record, ["stranger-1"])
    for status in record.all(Status):
        if status.broker == "broker-2":
            status.error, status.runs = "no answer", []


def a_run_stalls_for_nobody(record, _):
    running_statuses(record)[0][1].state = "stalled"


def a_unit_is_on_a_strangers_host(record, _):
    finished(record).units["east"].host = "westwork-1"


def a_unit_is_left_out(record, _):
    del finished(record).units["east"]


def nobody_asked_for_a_cancellation(record, _):
    record.events = [event for event in record.events if not isinstance(event, Cancel)]
    running_statuses(record)[0][1].state = "cancelled"


def a_partial_result_passes_for_whole(record, _):
    final_rows(record).count -= 1
    final_rows(record).manifest = None


def a_manifest_names_another_build(record, _):
    final_rows(record).manifest.builds["east"] = "0" * 64


def scouts_run_against_the_customers_will(record, _):
    for submit in record.all(Submit):
        submit.scouts = False
    finished(record).loops = [Loop(window_steps=8)]


def a_scout_disagrees(record, _):
    finished(record).loops = [Loop(scouts_off="a scout once disagreed with its real unit")]


def a_finished_run_withholds_rows(record, _):
    finished(record).confirmed_step = 300


def rows_are_withheld_without_a_snapshot(record, _):
    _, run = running_statuses(record)[-1]
    run.saved_step = max(run.saved_step, 1)  # a quick run may have saved nothing by then
    run.confirmed_step = run.saved_step - 1


def a_models_own_saved_state_gives_new_rows(record, _):
    finished(record).moves.append(Rebuild("east", 100, 200))


def an_impure_image_gives_new_rows(record, _):  # bugs 884 and 3250
    finished(record).moves.append(Rebuild("east", 100, 200, from_image=True))


def an_impure_image_gives_the_last_rows(record, _):  # bug 3250
    finished(record).moves.append(Rebuild("east", 100, finished(record).steps, from_image=True))


def a_later_replay_does_not_make_up_for_a_restore(record, _):
    finished(record).moves += [Rebuild("east", 100, 200, number=1), Rebuild("east", 0, 210, number=2)]


def a_run_finishes_before_its_second_computation(record, _):
    finished(record).repeated_step -= 1


def more_is_saved_than_computed(record, _):
    finished(record).computed_step -= 1


def nobody_submitted_a_run(record, _):
    finished(record).submitted_by = None


def nobody_cancelled_a_run(record, _):
    finished(record).state = "cancelled"


def a_deleted_batch_comes_back(record, _):
    afterwards(record, Delete, target=finished(record).batch)


def deleted_meanwhile(record):
    """Nothing shows the batch afterwards. Gives its runs."""
    runs = [run for run in record.final_runs() if run.batch == finished(record).batch]
    for status in record.all(Status):
        if status.final or status.alone:
            status.runs = [run for run in status.runs if run.batch != runs[0].batch]
    afterwards(record, Delete, target=runs[0].batch)
    return runs


def a_deleted_batch_shows_once_more(record, _):
    afterwards(record, Status, targets=[], runs=deleted_meanwhile(record))


def a_deleted_run_is_exported(record, _):
    run = deleted_meanwhile(record)[0].id
    fetch = next(fetch for fetch in record.all(Rows) if fetch.run == run and fetch.final)
    afterwards(record, Rows, run=run, whole=True, count=fetch.count, pieces=fetch.pieces)


def a_batch_goes_although_its_deletion_was_refused(record, _):
    record.events.append(
        Delete(asked_s=0, answered_s=0, target=finished(record).batch, error="no", refused=True)
    )
    an_accepted_batch_is_gone(record, _)


def a_late_copy_is_granted(record, _):
    afterwards(record, Late, target=finished(record).batch)


def a_refused_batch_is_accepted_later(record, _):
    for submit in record.all(Submit):
        submit.refused = True


def one_broker_lacks_a_run(record, _):
    next(status for status in record.all(Status) if status.alone).runs.pop()


def a_host_keeps_a_unit(record, _):
    record.all(Hosts)[0].units["eastwork-1"] = 1


def a_host_stays_away(record, _):
    del record.all(Hosts)[0].units["eastwork-1"]


def a_node_exits(record, _):
    at_s = watched(record)
    record.events.append(Exit(node="broker-1", at_s=at_s, status=1))


def a_host_listens(record, _):
    record.events.append(Inspection(of="sockets", amount=1, findings=["process 7 listens"]))


@pytest.mark.parametrize(
    ("doctor", "rule"),
    [
        (one_bit_is_flipped, "rows are exact"),
        (a_signal_is_one_step_late, "rows are exact"),
        (the_saved_step_falls, "saved_step never falls"),
        (a_fetch_is_shorter_than_the_saved_step, "saved_step never falls"),
        (null_is_shown_as_running, "statuses make sense"),
        (a_finished_run_is_cancelled_later, "ends are final"),
        (a_cancelled_run_goes_on, "ends are final"),
        (a_confirming_run_finishes, "acknowledgements hold"),
        (a_batch_is_doubled, "batches are whole and single"),
        (a_batch_lacks_a_run, "batches are whole and single"),
        (a_bad_batch_is_stored, "batches are whole and single"),
        (an_accepted_batch_is_gone, "acknowledgements hold"),
        (a_broker_denies_a_batch, "acknowledgements hold"),
        (a_run_fails, "runs finish"),
        (rows_are_gone_at_the_end, "runs finish"),
        (a_minority_shows_a_step, "minorities show null"),
        (a_run_goes_on_without_its_supplier, "lost suppliers stall"),
        (a_run_stalls_for_another_supplier, "others go on"),
        (a_run_stands_still, "others go on"),
        (a_run_stands_still_for_a_while, "others go on"),
        (two_runs_share_a_seat, "seats are kept"),
        (a_run_jumps_the_queue, "the queue keeps its order"),
        (a_unit_on_a_sound_host_is_rebuilt, "only lost units are rebuilt"),
        (an_isolated_broker_shows_a_step, "minorities show null"),
        (a_sound_broker_is_silent, "sound brokers answer"),
        (a_run_stalls_for_nobody, "statuses make sense"),
        (a_unit_is_on_a_strangers_host, "statuses make sense"),
        (a_unit_is_left_out, "statuses make sense"),
        (nobody_asked_for_a_cancellation, "runs finish"),
        (a_partial_result_passes_for_whole, "results say what they are"),
        (a_manifest_names_another_build, "results say what they are"),
        (scouts_run_against_the_customers_will, "scouts keep in bounds"),
        (a_scout_disagrees, "scouts keep in bounds"),
        (a_finished_run_withholds_rows, "rows are confirmed"),
        (rows_are_withheld_without_a_snapshot, "rows are confirmed"),
        (a_models_own_saved_state_gives_new_rows, "rows are confirmed"),
        (an_impure_image_gives_new_rows, "rows are confirmed"),
        (an_impure_image_gives_the_last_rows, "rows are confirmed"),
        (a_later_replay_does_not_make_up_for_a_restore, "rows are confirmed"),
        (a_run_finishes_before_its_second_computation, "rows are confirmed"),
        (more_is_saved_than_computed, "statuses make sense"),
        (nobody_submitted_a_run, "changes name their makers"),
        (nobody_cancelled_a_run, "changes name their makers"),
        (a_deleted_batch_comes_back, "deletions hold"),
        (a_deleted_batch_shows_once_more, "deletions hold"),
        (a_deleted_run_is_exported, "deletions hold"),
        (a_batch_goes_although_its_deletion_was_refused, "acknowledgements hold"),
        (a_late_copy_is_granted, "refusals hold"),
        (a_refused_batch_is_accepted_later, "refusals hold"),
        (one_broker_lacks_a_run, "brokers agree in the end"),
        (a_host_keeps_a_unit, "hosts end empty"),
        (a_host_stays_away, "hosts end empty"),
        (a_node_exits, "nodes stay up"),
        (a_host_listens, "hosts do not listen"),
    ],
)
def test_a_doctored_record_is_caught(truth, tmp_path, doctor, rule):
    record, expected = copy.deepcopy(truth[0]), truth[1]
    doctor(record, tmp_path)
    assert judge(record, expected).broken[rule]
