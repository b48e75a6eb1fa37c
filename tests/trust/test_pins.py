"""What a real broker tells a host of the builds that runs pin, and of revoked hosts."""

import asyncio

from support import fmus
from support.fleets import convoy
from support.trust import fleet_of, offered, playing, scenario
from support.waiting import until

from convoy.wire.messages.hosting import Pin, Pins


def test_a_host_hears_of_its_own_suppliers_pins_while_a_run_waits_and_no_longer(tmp_path):
    fmus.build("plain", tmp_path / "models" / "ash")

    async def main(night):
        async with playing(night, "birch") as host:

            async def hears(holds):
                def last():
                    return [each for each in host.messages if isinstance(each, Pins)][-1:]

                await asyncio.to_thread(until, lambda: any(map(holds, last())))

            await offered(night, "birch/still")
            await hears(lambda pins: pins == Pins([], complete=True))
            await asyncio.to_thread(night.fleet.kill, "ash")
            job = scenario("waiting", 5, {"a": "ash/plain", "b": "birch/still"})
            batch = (await asyncio.to_thread(night.client.submit, job)).batch
            await hears(lambda pins: pins == Pins([Pin("still", "0" * 64)], complete=True))
            await asyncio.to_thread(night.client.cancel, batch)
            await hears(lambda pins: pins == Pins([], complete=True))
            for party in ("ash", "ash-1"), ("birch", "birch-2"):
                words = "revoke", *party, "--force"
                await asyncio.to_thread(convoy, *words, profile=night.fleet.operator_profile)
            await hears(lambda pins: [each.name for each in pins.revoked] == ["birch-2"])

    with fleet_of(tmp_path, {"ash": {}}) as night:
        asyncio.run(main(night))
