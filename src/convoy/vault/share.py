"""Keeps the uploads of all a supplier's hosts within one rate. Hosts meet only in the vault.

An uploader holds a lease there, whose name carries its weight. It lists the leases, and for one period
sends at `rate * weight / sum of weights`. A newcomer that sees others waits one period first: by then
every view that lacks it has expired. So the rates in force never add up to more than the whole, and idle
hosts take none of it. Leases age by the vault's clock, so the hosts' clocks need not agree.
"""

import asyncio
import math
import secrets
from collections.abc import Sequence
from contextlib import nullcontext

from convoy.objects.store import Entry
from convoy.vault.access import Vault, VaultDown

PERIOD_S = 2.0
REQUEST_BYTES = 1500  # its headers and packets
_KEY_BYTES = 150  # each key of a deletion
_LONG_BYTES = 32 << 10

_LEASES = "uploaders"
_LEASE_PERIODS = 4  # after which others ignore a lease
_RENEWAL_PERIODS = 3  # after which its holder is a newcomer again


class Share:
    """The vault as one uploader uses it: each call first waits as long as it takes at the uploader's rate.

    Long bodies join the queue one at a time, so that no other call waits for more than one of them.
    """

    def __init__(self, vault: Vault, bytes_s: float, weight: int) -> None:
        self._vault = vault
        self._bytes_s = bytes_s
        self._weight = weight
        self._key = f"{_LEASES}/{secrets.token_hex(8)}.{weight}"
        self._lock, self._long_lock = asyncio.Lock(), asyncio.Lock()
        self._renewed_s = -math.inf
        self._own_bytes_s = 0.0
        self._paid_until_s = -math.inf

    async def put(self, key: str, data: bytes) -> None:
        await self._admit(len(data))
        await self._vault.put(key, data)

    async def get(self, key: str) -> bytes | None:
        await self._admit(0)
        return await self._vault.get(key)

    async def list(self, folder: str) -> Sequence[Entry]:
        await self._admit(0)
        return await self._vault.list(folder)

    async def delete(self, keys: Sequence[str]) -> None:
        if keys:
            await self._admit(_KEY_BYTES * len(keys))
            await self._vault.delete(keys)

    async def _admit(self, body_bytes: int) -> None:
        async with self._long_lock if body_bytes > _LONG_BYTES else nullcontext(), self._lock:
            await self._pay(body_bytes + REQUEST_BYTES)

    async def _pay(self, owed_bytes: float) -> None:
        clock = asyncio.get_running_loop().time
        while owed_bytes >= 1:
            if clock() >= self._renewed_s + PERIOD_S:
                await self._renew()
                owed_bytes += REQUEST_BYTES
            # Time that went by since the last payment counts, back to the start of this view.
            from_s = max(self._paid_until_s, self._renewed_s)
            self._paid_until_s = min(from_s + owed_bytes / self._own_bytes_s, self._renewed_s + PERIOD_S)
            owed_bytes -= (self._paid_until_s - from_s) * self._own_bytes_s
            await asyncio.sleep(self._paid_until_s - clock())

    async def _renew(self) -> None:
        clock = asyncio.get_running_loop().time
        await self._vault.put(self._key, b"")
        renewed_s = clock()
        leases = await self._vault.list(_LEASES)
        now_s = next((lease.modified_s for lease in leases if lease.key == self._key), None)
        if now_s is None:
            raise VaultDown("the vault does not list an object that was just written to it")
        lapsed = [lease.key for lease in leases if now_s - lease.modified_s > _LEASE_PERIODS * PERIOD_S]
        weights = [lease.name.rpartition(".")[2] for lease in leases if lease.key not in lapsed]
        total = sum(int(weight) for weight in weights if weight.isdecimal())
        newcomer = renewed_s - self._renewed_s > _RENEWAL_PERIODS * PERIOD_S
        self._renewed_s = renewed_s
        self._own_bytes_s = self._bytes_s * self._weight / total
        if newcomer and total > self._weight:
            self._paid_until_s = renewed_s + PERIOD_S
        # Only leases that are long dead: deleting one that its holder has just renewed would hide it.
        await self._vault.delete([lease.key for lease in leases if now_s - lease.modified_s > 600])
