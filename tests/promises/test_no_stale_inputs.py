"""Promise 3: without a supplier its runs stall, say so, and resume by themselves."""

from random import Random

from support.checker import assert_promises_kept, under_way
from support.fleets import running

from convoy.checker.outages import SETTLE_S
from convoy.examples.write import make
from convoy.fleet.chaos import Options, stage


def test_a_supplier_that_is_cut_off_stalls_its_runs(tmp_path):
    with stage(tmp_path, Options("exact", steps=1000, open_runs=2)) as faults:
        under_way(faults)
        faults.outage(Random(1), SETTLE_S + 3.0, ["eastwork-1", "eastwork-2"], "cut")
    assert assert_promises_kept(tmp_path)["statuses stalled by a supplier"]


def test_other_suppliers_runs_go_on_meanwhile(tmp_path):
    example, vehicle = make("exact", steps=300), make("demo", runs=1)
    example.suppliers = example.suppliers | vehicle.suppliers
    example.scenarios += vehicle.scenarios
    with running(tmp_path, example) as night:
        night.fleet.cut("eastwork")
        stalled, other = (run.id for run in night.client.submit(night.scenarios).runs)
        night.assert_matches_reference(night.client.wait(other))
        run = night.until(stalled, lambda run: run.state == "stalled")
        assert (run.waiting_for, run.saved_step) == (["eastwork"], -1)
        night.fleet.heal("eastwork")
        night.assert_matches_reference(night.client.wait(stalled))
