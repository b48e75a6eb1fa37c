"""The gate of `support/gate.py`, on which fault tests rely."""

from support.fleets import running
from support.lab import U, Y


def test_a_pure_unit_waits_at_the_gate_and_is_recovered_there(lab):
    lab.fmu("count", [U, Y], step="R[2] += 1 + R[1];")
    gate = lab.gate(100)
    lab.up(hosts=3, more="defaults.hang_timeout_s = 1")
    run = lab.submit(lab.scenario("run", {"a": "count"}, step=1, stop=300, more=gate.unit("a.u")))
    first = lab.wait(run, gate.reached)
    assert (first["state"], first["saved_step"], first["recoveries"]) == ("running", 100, [])
    lab.fleet("kill", first["units"]["a"]["host"])
    gate.hold_at(200)
    second = lab.wait(run, gate.reached)
    assert second["saved_step"] == 200 and second["units"]["a"]["host"] != first["units"]["a"]["host"]
    gate.release()
    assert lab.columns(run)["a.y"] == lab.reference()["a.y"] == list(range(301))


def test_an_example_is_held_and_still_matches_its_reference(tmp_path):
    with running(tmp_path, "exact", steps=60, held_at=20) as night:
        batch = night.client.submit(night.scenarios).batch
        assert night.until(batch, night.gate.reached).state == "running"
        night.gate.release()
        night.assert_matches_reference(night.client.wait(batch))


def test_a_run_reaches_the_gate_though_its_master_is_lost_on_the_way(lab):  # bug 5003
    lab.fmu("count", [U, Y], step="R[2] += 1 + R[1];")
    lab.fmu("far", [U, Y], supplier="t")
    gate = lab.gate(150)
    lab.up(brokers=3, round_trip_ms=60)
    units, loop = {"a": "count", "b": "t/far"}, [("a.y", "b.u"), ("b.y", "a.u")]
    run = lab.submit(lab.scenario("run", units, loop, step=1, stop=170, more=gate.unit()))
    lab.fleet("kill", lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)["master"])
    lab.wait(run, gate.reached)
    gate.release()
    assert lab.wait(run)["state"] == "finished"
