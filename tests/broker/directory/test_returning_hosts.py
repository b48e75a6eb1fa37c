"""What a host brings after a lapse or an accepted loss is neither opened nor closed by that."""

import pytest
from msgspec import structs
from support import toys
from support.closings import Supplier

from convoy.broker.directory.entries import HostLeft
from convoy.wire.messages.hosting import Offered


@pytest.fixture
def ash():
    return Supplier()


def lapse(ash, host):
    ash.down.add(host)
    ash.save(HostLeft("ash", host.name))
    ash.catalogue.statements.forget(lambda _, name: name == host.name)


def offer(ash, host, **fields):
    ash.catalogue.statements.hear("ash", host.name, host.statement)
    ash.catalogue.offer(host.name, [Offered(structs.replace(toys.interface("ash"), **fields), 1e-6, 1)])


@pytest.mark.parametrize("is_lifted", [False, True])
def test_a_build_that_a_lapsed_host_replaced_keeps_only_the_limits_in_force(ash, is_lifted):  # bug 2471
    one, pod = ash.hosts.values()
    ash.settle(pod.edit("a"))
    lapse(ash, pod)
    ash.settle(is_lifted and one.reopen())
    ash.settle(pod.install("2"), ash.down.clear())
    ash.settle(pod.edit("ab"))
    assert (ash.open("1"), ash.open("2")) == ("ab" if is_lifted else "a", "ab")
