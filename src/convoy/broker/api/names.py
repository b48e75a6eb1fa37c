"""Finding runs by their name, in all of a company's batches."""

from collections.abc import Generator

from convoy.broker.api.customers import customer_of
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.broker.directory.batches import Batch
from convoy.wire.trust.identity import Identity

_NAMES_A_SLICE = 20_000
_NAMES_A_BATCH = 100  # as long as unpacking one takes at least


async def runs_named(cluster: Cluster, who: Identity, name: str) -> list[str]:
    """Each submitter's newest, back to the asker's own. The client chooses among them."""
    directory = cluster.directory

    def within(batch: Batch) -> list[str]:
        ids = (batches.run_id(batch.id, at) for at, each in enumerate(batch.run_names()) if each == name)
        return [run for run in ids if directory.fate(run) == "committed"]

    def search() -> Generator[int, None, list[str]]:
        newest: dict[str | None, list[str]] = {}
        for batch in reversed(directory.by_age()):
            if newest.get(who.name):
                break
            if (
                batch.packed
                and customer_of(who) in (None, batch.customer)
                and not newest.get(batch.submitted_by)
            ):
                newest[batch.submitted_by] = within(batch)
                yield _NAMES_A_BATCH + batch.runs
        return [run for runs in newest.values() for run in runs]

    return await cluster.tasks.paced(search(), _NAMES_A_SLICE)
