"""The side of a replica that is not the master: taking records, and leaving a log."""

from convoy.log.election import Elections
from convoy.log.messages import Ack, Append, Retire, Summary
from convoy.log.model import Position
from convoy.log.node import Node
from convoy.log.replica import Replica


def on_append(node: Node, elections: Elections, peer: str, replica: Replica, append: Append) -> None:
    head = replica.head
    if append.epoch < head.promised:
        node.outbox.send(peer, Ack(replica.log, head.promised, serial=0, matched=False, index=0, saved=0))
        return
    elections.promise(replica, append.epoch)
    replica.master = peer
    matched = replica.has(append.after)
    index = _take(node, replica, append) if matched else _agreed_at_most(replica, append.after)
    node.outbox.send(peer, Ack(replica.log, head.promised, append.serial, matched, index, head.saved))


def _take(node: Node, replica: Replica, append: Append) -> int:
    for record in append.records:
        if not replica.has((record.epoch, record.index)):
            if record.index <= replica.head.length:
                replica.cut(record.index)
            replica.append(record)
    index = append.after[1] + len(append.records)
    node.mark_saved(replica, min(append.saved, index))
    return index


def _agreed_at_most(replica: Replica, refused: Position) -> int:
    head, index = replica.head, refused[1]
    if index > head.length:
        return head.length
    before_epoch = replica.epoch_start(index)[1] - 1
    return max(before_epoch, head.saved) if head.saved < index else before_epoch


def on_retire(replica: Replica, retire: Retire) -> None:
    """Frees the records. The head stays, to refuse candidates that have not heard of the change."""
    head = replica.head
    if replica.lead is None and retire.position >= max(replica.position, head.known):
        replica.cut(1)
        replica.involve(retire.members.now)
        head.members, head.known, head.successors = (), retire.position, retire.members
        replica.master, replica.ballot, replica.wanted = None, None, False


def adopt(elections: Elections, replica: Replica, summary: Summary) -> None:
    """Takes on what a peer says in a merge, in place of what this broker may have forgotten."""
    head = replica.head
    replica.involve(summary.involved)
    elections.promise(replica, summary.promised)
    if summary.floor > max(head.floor, replica.position):
        head.floor, head.successors = summary.floor, None
        replica.store()
    if summary.known > replica.known:
        head.known, head.successors = summary.known, None
        replica.store()
    elections.review(replica)
