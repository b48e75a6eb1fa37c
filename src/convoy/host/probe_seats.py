"""A probe is an instance like any other, so it waits for a seat, ahead of the runs that have yet to start."""

import asyncio
import logging
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from convoy.host.agent import Agent
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.text import printable
from convoy.wire.messages.stepping import Reserve

logger = logging.getLogger(__name__)

_POLL_S = 0.05
_RANK = -(1 << 61)  # after second copies, which get the seat that their own run gives up


class ProbeSeats:
    """Takes one seat for each probe, among all the supplier's hosts and then on this one."""

    def __init__(self, agent: Agent) -> None:
        self.behind_runs = agent.probes_behind_runs
        self._agent = agent
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @asynccontextmanager
    async def hold(self, model: str) -> AsyncIterator[None]:
        agent, rules = self._agent, self._agent.config.rules_of(model)
        if not (
            rules.seats or agent.library.host_seats(model)
        ):  # with a limit of 0, it would never be on offer
            yield
            return
        name, spec = secrets.token_hex(8), GroupSpec(1.0, (UnitSpec(model, model, "", "", {}, (), ()),), 0, 0)
        place = Reserve(name, "", 0, 0, "", spec, (_RANK, 0.0, name), 0.0, 0, urgent=False)
        async with self._turns[model]:
            try:
                while rules.seats and not await self._take_shared(place, model):
                    pass
            except BaseException:
                agent.seats.free(place)
                raise
            agent.places.leaving.add(place)  # it is soon gone, so a copy waits for it and is not declined
            try:
                await self._until(model, lambda: self._fits_here(model))
                yield
            finally:
                agent.free_seats(place)

    async def _take_shared(self, place: Reserve, model: str) -> bool:
        """False if another host has reached for the same seat."""
        seats = self._agent.seats

        def is_due() -> bool:
            seats.wait(place)  # the quota may have been lifted
            return seats.is_due_everywhere(place)

        seats.free(place)
        await self._until(model, is_due)
        seats.take(place)
        await self._until(model, lambda: seats.is_counted(place))
        return not seats.excess(place)

    def _fits_here(self, model: str) -> bool:
        places, most = self._agent.places, self._agent.library.host_seats(model)
        return not most or places.started.instances[model] + places.leaving.instances[model] <= most

    async def _until(self, model: str, holds: Callable[[], bool]) -> None:
        agent = self._agent
        while not holds():
            agent.seats.publish()
            in_use = agent.places.started.instances[model] or agent.seats.is_used_elsewhere(model)
            if in_use and model not in self.behind_runs:
                logger.info("%s: its probe waits for a seat", printable(model))
                self.behind_runs.add(model)
            await asyncio.sleep(_POLL_S)
        self.behind_runs.discard(model)
