"""Which echoes a group may be told, as no supplier may be given another's model.

An echo is how one of a group's pins follows one of its signals. If all the ways between the two lead through
a single other supplier, it is that supplier's response and nothing else.
"""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache

from convoy.master.exact.marks import Marks

_MOST_WAYS = 1024  # from group to group. The search grows by their square, so a denser loop gets no echoes.


def _reached(starts: Iterable[Marks], onward: Callable[[Marks], list[Marks]], avoided: Marks) -> set[Marks]:
    found, todo = {avoided}, list(starts)
    while todo:
        if (marks := todo.pop()) not in found:
            found.add(marks)
            todo += onward(marks)
    return found - {avoided}


def allowed_echoes(marks: Marks) -> bytes:
    """For each of its signals and each of its pins, 1 if at least two other suppliers lie between them."""
    inside = {member.index: member for member in marks.stage.groups}
    producers = [inside[source.producer] for source in marks.group.sources if source.producer in inside]
    if sum(len(member.inner) for member in inside.values()) > _MOST_WAYS:
        return bytes(len(array("i", marks.signal_cells)) * len(producers))
    behind = {p: _reached([p], lambda m: [inner[0] for inner in m.inner], marks) for p in set(producers)}
    readers = defaultdict[int, set[Marks]](set)
    for reader in marks.readers:
        for source in reader.group.sources:
            if source.producer == marks.index:
                readers[source.cell].add(reader)

    @cache
    def row(first: frozenset[Marks]) -> bytes:
        ahead, own = _reached(first, lambda m: m.readers, marks), {marks.group.supplier}
        blended = {p: len({m.group.supplier for m in ahead & way} - own) > 1 for p, way in behind.items()}
        return bytes(blended[producer] for producer in producers)

    return b"".join(row(frozenset(readers[cell])) for cell in array("i", marks.signal_cells))
