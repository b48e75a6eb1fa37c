"""The last answer to a search for a missing record may come after an override has let its log go on."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from convoy.log.losses import Losses
from convoy.log.messages import NotFound
from convoy.log.model import START, Members, era

MISSING = (7, 16)
RESCUED = (3 << 32, 1)


@pytest.mark.parametrize(("position", "is_loss"), [(START, True), ((7, 15), True), (RESCUED, False)])
def test_a_record_is_no_loss_once_its_log_has_gone_on_in_a_later_era(position, is_loss):
    assert era(RESCUED[0]) > era(MISSING[0])
    head = SimpleNamespace(known=MISSING, saved=0, waived=False, successors=None, involved=("b1", "b2"))
    replica = Mock(log="run", head=head, master=None, tries=1, position=START, members=Members(head.involved))
    replica.position_at.return_value = START
    state = Mock(active={"run": replica}, replicas={"run": replica}, now_s=0.0, survivors=list)
    state.name, state.peers.names = "b1", ["b2"]
    state.overridden.return_value = state.needs_rescue.return_value = False
    losses = Losses(state, Mock(), Mock())
    losses.poll()
    peer, search = state.outbox.send.call_args.args
    replica.position = position
    losses.on_not_found(peer, NotFound("run", search.serial, START, []))
    assert state.note_missing.called == is_loss
