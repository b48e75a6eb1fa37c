"""The checker passes a true record, and catches each way of doctoring it."""

import copy
import json

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from support.fleets import convoy, running

from convoy.checker import bits
from convoy.checker.record import (
    Call,
    Cancel,
    Fault,
    Inspection,
    Rebuild,
    Record,
    Rows,
    Status,
    Submit,
    Writer,
)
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


def a_unit_on_a_sound_host_is_rebuilt(record, _):
    all_the_time(record, ["westwork-1"])
    finished(record).recoveries.append(Rebuild("east", 0, 10))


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
        (a_unit_on_a_sound_host_is_rebuilt, "only lost units are rebuilt"),
        (a_host_listens, "hosts do not listen"),
    ],
)
def test_a_doctored_record_is_caught(truth, tmp_path, doctor, rule):
    record, expected = copy.deepcopy(truth[0]), truth[1]
    doctor(record, tmp_path)
    assert judge(record, expected).broken[rule]
