"""What a host makes of many brokers' words on its supplier's closings."""

from unittest.mock import Mock

from support.closings import PolicyHost

from convoy.wire.messages.access_policy import Shared
from convoy.wire.messages.hosting import Elsewhere


def test_brokers_that_agree_cost_one_update_and_a_lone_closing_counts_while_its_broker_is_there():
    host, brokers = PolicyHost("h1", Mock(), "ab"), [f"b{number}" for number in range(96)]
    closing = Shared("toy", PolicyHost("h2", Mock(), "a").config.terms_of("toy"), ("h2",))
    host.hear_files = updates = Mock(return_value=False)
    for broker in brokers:
        host.watcher.hear(broker, Elsewhere([], None), brokers)
    assert updates.call_count == 1
    host.watcher.hear("b0", Elsewhere([], None, unsaved=[closing]), brokers)
    for broker in brokers[1:]:
        host.watcher.hear(broker, Elsewhere([], None), brokers)
        assert host.serves() == "a"
    host.watcher.hear("b1", Elsewhere([], None), brokers[1:])
    assert host.serves() == "ab"
