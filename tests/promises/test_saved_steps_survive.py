"""Promise 1: a saved step is on a majority of the brokers, and survives any crash."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from random import Random
from threading import Event

from msgspec.structs import replace
from support.checker import assert_promises_kept, under_way, until

from convoy.client.api import Client, load_scenarios
from convoy.fleet.chaos import Options, stage
from convoy.wire.messages.requests import BrokerList, GetBrokers


def test_saved_steps_outlive_their_master_a_minority_an_old_disk_and_a_power_cut(tmp_path):
    dice = Random(1)
    with stage(tmp_path, Options("exact", steps=1000, open_runs=3)) as faults:
        first = under_way(faults).master
        faults.outage(dice, 1.0, [first], "kill")
        master = under_way(faults).master
        faults.outage(dice, 5.0, [name for name in faults.brokers if name != master], "cut")
        under_way(faults)
        faults.swap_disk(dice, 0.0, first, "an old")
        under_way(faults)
        faults.power_cut(dice, 0.0)
    assert assert_promises_kept(tmp_path)["statuses without a majority"]


@contextmanager
def lasting(fault):
    """Makes a fault, given the event that ends it, for as long as the block runs."""
    with ThreadPoolExecutor(1) as pool:
        made = pool.submit(fault, over := Event())
        try:
            yield
        finally:
            over.set()
    made.result()


@contextmanager
def killed(faults, name):
    with lasting(lambda over: faults.outage(Random(2), over, [name], "kill")):
        until(lambda: faults.fleet.status(name)[0].state == "dead")
        yield


def brokers(faults):
    with Client(faults.fleet.operator_profile) as operator:
        return {each.name: each for each in operator.session.ask(GetBrokers(), BrokerList).brokers}


def test_a_broker_that_lagged_and_one_with_an_old_disk_are_no_majority(tmp_path):
    """Only broker-2 holds the newest steps, and it is away while the other two find each other.

    The customers cancel and delete their runs, and submit new ones of which only broker-2 would know. So the
    run that is watched here is the test's own, and older than the old disk.
    """
    with stage(tmp_path, Options("exact", steps=1000, open_runs=3)) as faults, ExitStack() as away:
        [scenario] = load_scenarios(sorted((tmp_path / "scenarios").glob("*.toml"))[:1])
        with Client(faults.fleet.profile) as client:

            def saved_step():
                return client.run(run).saved_step or 0

            run = client.submit([replace(scenario, stop_s=1000 * scenario.stop_s)], scouts=False).runs[0].id
            until(lambda: saved_step() > 0)
            under_way(faults)
            faults.outage(Random(1), 0.0, ["broker-1"], "kill")  # its disk is copied
            until(lambda: {broker.state for broker in brokers(faults).values()} == {"up"})
            with killed(faults, "broker-3"):
                under_way(faults)
                lagging_step = until(saved_step)
                newest_step = until(lambda: (step := saved_step()) > lagging_step and step)
                away.enter_context(killed(faults, "broker-2"))
                faults.swap_disk(Random(1), 0.0, "broker-1", "an old")
            until(lambda: [each.state == "down" for each in brokers(faults).values()] == [False, True, False])
            until(lambda: client.status(run)[0].waiting_for == ["broker-2"])
            assert client.status(run)[0].saved_step is None
            away.close()
            assert until(saved_step) >= newest_step
            until(lambda: saved_step() > newest_step)
            client.cancel(run)
    assert_promises_kept(tmp_path)


def test_saved_steps_survive_a_broker_joining_and_leaving_amid_a_power_cut(tmp_path):
    with stage(tmp_path, Options("exact", steps=1000, open_runs=6)) as faults:
        under_way(faults)
        with lasting(lambda over: faults.guest(Random(1), 2.0, over)):
            until(lambda: (guest := brokers(faults).get("broker-4")) and guest.logs)
            faults.power_cut(Random(1), 0.0)
    assert assert_promises_kept(tmp_path)["brokers added and removed"]


def test_saved_steps_survive_a_founder_being_replaced_and_then_a_power_cut(tmp_path):
    with stage(tmp_path, Options("exact", steps=1000, open_runs=6)) as faults:
        under_way(faults)
        faults.successor(Random(1), 0.0)
        under_way(faults)
        faults.power_cut(Random(1), 0.0)
    assert assert_promises_kept(tmp_path)["founders removed"]
