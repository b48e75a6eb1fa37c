"""A group is started twice, as it is computed twice. Only a copy that was cut short is replaced."""

import pytest
from support import toys
from support.front import Cluster, batch_of

from convoy.wire.messages import requests as rq
from convoy.wire.messages.stepping import Outputs, Reserved, Start

SCENARIO = toys.ring(["ash"], 100)


def with_one_host():
    cluster, starts = Cluster(hosts=0), []
    cluster.start_host("ash-1", toys.interface("ash", scouts=False, exact_state=False))
    host = cluster.hosts["ash-1"]
    make_group = host.make_group
    host.make_group = lambda spec: starts.append(cluster.now_s) or make_group(spec)
    cluster.run(6)
    return cluster, host, starts


def held_up(cluster, host):
    """A run that has begun, and whose later rows were kept from its master."""

    def keep_later_rows(broker, message):
        if not (isinstance(message, Outputs) and message.first_step > 1):
            send(broker, message)

    send, host.send = host.send, keep_later_rows
    [run] = cluster.submit([SCENARIO])
    cluster.until(lambda: cluster.status([run])[0].computed_step in (0, 1))
    cluster.run(0.5)
    host.send = send
    return run


def test_a_resumed_run_does_not_start_a_group_whose_rows_are_all_stored(one_copy_at_a_time):  # bug 2262
    def hold_up_the_second_copy(broker, message):
        if not (len(starts) == 2 and isinstance(message, Outputs)):
            send(broker, message)

    cluster, host, starts = with_one_host()
    send, host.send = host.send, hold_up_the_second_copy
    [run] = cluster.submit([SCENARIO])
    cluster.until(lambda: len(starts) == 2 and cluster.status([run])[0].computed_step == 100)
    cluster.demand(rq.Pause(batch_of([run])))
    cluster.until(lambda: not host.agent.copies)
    assert cluster.status([run])[0].state == "queued"
    cluster.demand(rq.Pause(batch_of([run]), resumes=True))
    cluster.finish([run])
    assert len(starts) == 3 and cluster.rows(run) == toys.lockstep(SCENARIO)


@pytest.mark.parametrize("nth", [1, 2], ids=["first copy", "second copy"])
def test_a_master_that_dies_as_it_starts_a_copy_costs_no_further_start(nth):
    def tap(broker, message):
        deliver(broker, message)
        if isinstance(message, Start):
            sent.append(message)
            if len(sent) == nth:
                cluster.network.cut([broker], list(cluster.machines))
                cluster.after(0.1, cluster[broker].kill)

    (cluster, host, starts), sent = with_one_host(), []
    deliver, host.from_broker = host.from_broker, tap
    cluster.finish(cluster.submit([SCENARIO]))
    assert len(starts) == 2


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("after_s", [0.0, 0.002, 0.005, 0.02, 0.1])
@pytest.mark.parametrize("copy", ["first", "early second", "late second"])
def test_nor_does_one_that_dies_at_any_time_after_the_grant(request, copy, after_s, is_resumed):  # bug 2263
    nth = 1 if copy == "first" else 2
    if copy == "late second":
        request.getfixturevalue("one_copy_at_a_time")

    def tap(broker, message):
        send(broker, message)
        if isinstance(message, Reserved) and message.granted:
            grants.append(message)
            if len(grants) == nth:
                cluster.after(host.round_trip_s / 2 + after_s, cluster[broker].kill)

    (cluster, host, starts), grants = with_one_host(), []
    send, host.send = host.send, host.send if is_resumed else tap
    run = held_up(cluster, host) if is_resumed else cluster.submit([SCENARIO])[0]
    if is_resumed:
        cluster.demand(rq.Pause(batch_of([run])))
        cluster.until(lambda: not host.agent.copies)
        cluster.demand(rq.Pause(batch_of([run]), resumes=True))
        host.send, starts[:] = tap, []
    cluster.finish([run])
    assert len(grants) >= nth and len(starts) == 2
    assert cluster.rows(run) == toys.lockstep(SCENARIO)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 2263: a recovery starts before it is saved"
)
def test_nor_does_one_that_dies_as_it_starts_a_recovery(one_copy_at_a_time):
    def tap(broker, message):
        deliver(broker, message)
        if isinstance(message, Start):
            host.from_broker = deliver
            cluster.network.cut([broker], list(cluster.machines))
            cluster.after(0.1, cluster[broker].kill)

    cluster, host, starts = with_one_host()
    run = held_up(cluster, host)
    deliver, host.from_broker = host.from_broker, tap
    host.workers[-1].events.ended(-9)
    cluster.finish([run])
    assert len(starts) == 3
