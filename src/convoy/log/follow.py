"""The side of a replica that is not the master: taking records, and leaving a log."""

from convoy.log.election import Elections
from convoy.log.messages import Ack, Append, Retire, Summary
from convoy.log.model import Position, era
from convoy.log.replica import Replica
from convoy.log.state import LogState


def on_append(state: LogState, elections: Elections, peer: str, replica: Replica, append: Append) -> None:
    head = replica.head
    if append.epoch < head.promised:
        state.outbox.send(peer, Ack(replica.log, head.promised, serial=0, matched=False, index=0, saved=0))
        return
    elections.promise(replica, append.epoch)
    replica.master = peer
    matched = replica.has(append.after)
    if matched and not _take(state, replica, append):
        return
    index = append.after[1] + len(append.records) if matched else _agreed_at_most(replica, append.after)
    state.outbox.send(peer, Ack(replica.log, head.promised, append.serial, matched, index, head.saved))


def _take(state: LogState, replica: Replica, append: Append) -> bool:
    """False if the master would replace a saved record, which shows that it has lost it."""
    head = replica.head
    for record in append.records:
        if replica.has((record.epoch, record.index)):
            continue
        if record.index <= head.saved:
            last_saved = replica.position_at(head.saved)
            if era(last_saved[0]) >= era(append.epoch):
                state.note_missing(replica.log, last_saved)
                return False
            replica.give_up(record.index)
        elif record.index <= head.length:
            replica.cut(record.index)
        replica.append(record)
    state.mark_saved(replica, min(append.saved, append.after[1] + len(append.records)))
    return True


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
        replica.give_up(1)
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
