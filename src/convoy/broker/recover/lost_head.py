"""Works out a log's head from one store's records, where the head itself is damaged."""

from collections.abc import Iterable

from convoy.log.model import Head, OwnKind, Record
from convoy.wire.formats.records import Kind


def head_of(records: Iterable[Record | None]) -> Head:
    """From index 1 on, with None for a damaged record. It claims that none is saved.

    Records that were cut off may still lie behind the log's end. So it stops wherever an epoch changes,
    unless a later one opens right after an intact record.
    """
    head = Head()
    for record in filter(None, records):
        if not head.epochs or record.epoch != head.promised:
            opens = record.kind == OwnKind.MEMBERS and record.index == head.length + 1
            if not opens or record.epoch < head.promised:
                break
            head.promised, head.epochs = record.epoch, (*head.epochs, (record.epoch, record.index))
        head.length = record.index
        if record.kind == Kind.END:
            head.end = record.index
            break
    return head
