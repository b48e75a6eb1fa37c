"""Which host took which of a computation's steps. Each snapshot keeps this for the steps before it.

A host's error can lie hidden in a state, and show only after that has gone on elsewhere. So two computations
are independent only if no step of both was taken on the same host. See journal/trails.md.
"""

from functools import lru_cache
from typing import Annotated

from msgspec import Meta

MOST_LEGS = 256  # a computation that has changed its host so often takes no more snapshots

Trail = Annotated[tuple[tuple[str, int], ...], Meta(max_length=MOST_LEGS)]
"""Its legs: each a host, and the first step that was taken there. The last has no end."""


def went_on(trail: Trail, step: int, host: str) -> Trail:
    """The trail of a copy on that host, from a state of that step. Snapshots of 0.6.0 have an empty one."""
    if not step:
        return ((host, 0),)
    legs = trail or (("", 0),)
    return legs if legs[-1][0] == host else (*legs, (host, step + 1))


def host_at(trail: Trail, step: int) -> str:
    return next((host for host, first in reversed(trail) if first <= step), "")


@lru_cache(maxsize=4096)  # it is asked for each block of rows
def first_shared_step(one: Trail, other: Trail) -> int | None:
    """The first that both take on the same host, if there is any."""
    changes = sorted(first for _, first in (*one, *other))
    return next((step for step in changes if host_at(one, step) == host_at(other, step)), None)
