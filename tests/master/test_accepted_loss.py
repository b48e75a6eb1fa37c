"""What runs under way pay until their models are reopened."""

import re

from support import toys
from support.front import SUPPLIERS, Cluster
from support.lab import Y
from support.losses import await_saved_terms
from support.waiting import until


def test_waiting_for_closings_holds_every_unit_and_rebuilds_none():  # bug 1201
    cluster = Cluster()
    runs = cluster.submit([toys.ring(SUPPLIERS, 600)])
    cluster.until(lambda: cluster.status(runs)[0].saved_step > 0)

    def wait(awaits):  # as a host's policy watcher does after an accepted loss
        for host in cluster.hosts.values():
            host.agent.on_hold = {each.interface.name for each in host.agent.library.offers() if awaits}
            host.agent.policy_changed(host.agent.config)
        cluster.run(2)
        return cluster.status(runs)[0]

    first = wait(True)
    cluster.run(100)
    held = wait(True)
    assert (held.state, held.computed_step) == ("stalled", first.computed_step)
    assert held.notes and all("convoy host reopen" in note for note in held.notes)
    wait(False)
    (run,) = cluster.finish(runs)
    assert (run.state, run.recoveries) == ("finished", [])


def test_the_runs_of_a_model_that_is_not_reopened_yet_wait_and_do_not_fail(lab):  # bug 1601
    for model in "first", "second":
        lab.fmu(model, [Y], step="R[2] = t;")
    lab.up(brokers=3)
    await_saved_terms(lab.dir / "nodes/s-1/host.toml")
    lab.fleet("kill", *(gone := ("broker-2", "broker-3")))
    override = "broker", "override", *gone, "--accept-loss", "--profile", lab.dir / "operator.toml"
    until(lambda: not lab.convoy(*override).returncode)
    until(lambda: "convoy host reopen" in (lab.dir / "nodes/s-1/log.txt").read_text())
    first, second = (lab.submit(lab.scenario(model, {"a": model})) for model in ("first", "second"))
    host = "--config", lab.dir / "nodes/s-1/host.toml"
    lab.convoy("host", "reopen", "first", *host).check_returncode()
    assert lab.wait(first)["state"] == "finished"
    waiting = lab.wait(second, lambda status: status["state"] != "queued")
    assert (waiting["state"], waiting["saved_step"]) == ("stalled", -1)
    lab.convoy("host", "reopen", "--all", *host).check_returncode()
    assert lab.wait(second)["state"] == "finished"


def test_no_file_that_is_refused_or_lacks_a_seat_keeps_runs_on_hold(lab):  # bug 2227
    lab.fmu("lag", [Y], step="usleep(2000); R[2] = t;")
    lab.up(brokers=3, more="policy.lag.seats = 1")
    await_saved_terms(lab.dir / "nodes/s-1/host.toml")
    run, log = lab.submit(lab.scenario("long", {"a": "lag"}, stop=50000)), lab.dir / "nodes/s-1/log.txt"
    lab.wait(run, lambda status: status["saved_step"] > 0)
    lab.fmu("lag", [Y], step="R[2] = 1;")
    lab.write("models/s/other.fmu", "an export that went wrong")
    until(lambda: "its probe waits for a seat" in log.read_text())
    lab.fleet("kill", *(gone := ("broker-2", "broker-3")))
    override = "broker", "override", *gone, "--accept-loss", "--profile", lab.dir / "operator.toml"
    until(lambda: not lab.convoy(*override).returncode)
    until(lambda: "convoy host reopen" in log.read_text())
    held = lab.wait(run, lambda status: status["state"] == "stalled")
    host = "--config", lab.dir / "nodes/s-1/host.toml"
    (done := lab.convoy("host", "reopen", "--all", *host)).check_returncode()
    for label in re.findall(r"(lag/\w+): the brokers have lost", done.stdout):  # if the replacement was lost
        lab.convoy("host", "reopen", label, *host).check_returncode()
    assert (
        lab.wait(run, lambda status: status["saved_step"] > held["computed_step"] + 100)["state"] == "running"
    )
