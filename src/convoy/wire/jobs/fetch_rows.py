"""A run's saved rows, asked for a page at a time."""

from collections.abc import Callable, Iterator, Sequence

from convoy.wire.formats.blocks import unpack
from convoy.wire.messages.requests import Rows


def stream(
    page_from: Callable[[int], Rows], step: int, only: Sequence[int] | None = None
) -> Iterator[tuple[int, int, bytes]]:
    """The first step, the count and the rows of each block, from the one that holds `step`."""
    while (page := page_from(step)).blocks:
        for block in (unpack(data, only) for data in page.blocks):
            yield block.first_step, block.count, block.rows
        step = page.next_step
