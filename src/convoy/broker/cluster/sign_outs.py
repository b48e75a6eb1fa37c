"""Dashboard sessions that have been ended. They lie in the directory, as every broker takes every cookie."""

import asyncio

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.entries import SignedOut
from convoy.errors import Unavailable
from convoy.wire.trust.identity import Identity


class DirectorySignOuts:
    """The `wire.trust.sign_outs.SignOuts` of a running broker."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def has(self, user: Identity, session: str) -> bool:
        return session in self._cluster.directory.signed_out.get(user, ())

    async def add(self, user: Identity, session: str) -> None:
        async def propose() -> Unavailable | None:
            try:
                await self._cluster.directory_log.propose(SignedOut(user, session))
            except Unavailable as error:
                return error
            return None

        proposal, done = self._cluster.tasks.spawn(propose()), asyncio.Event()
        proposal.when_done(done.set)
        await done.wait()
        if problem := proposal.result():
            raise problem
