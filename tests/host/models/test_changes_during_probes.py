"""An owner who changes a file or its policy while the file waits for its probe, or is in it."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from support.library import builds, offered, opened, put, refresh_until, settle, sha256
from support.supplier import host_config

from convoy.host.owner.config import Policy


async def take_up(library, before=None, after=None):
    """Has the folder's new file prepared, and does these just before and after its probe."""
    seat = library.seat

    @asynccontextmanager
    async def once(_):
        library.seat = seat
        if before:
            await before()
        yield
        if after:
            await after()

    library.seat = once
    await settle(library)
    assert library.seat is seat


def test_a_file_that_is_taken_back_during_its_probe_is_never_offered(tmp_path):
    config = host_config(tmp_path, models_in_vault=False)
    old, seen = put(config, "old"), set()

    async def main():
        async def take_back():
            put(config, "old")

        library = await opened(config)
        library._on_change = lambda: seen.update(offered(library))
        put(config, "new")
        await take_up(library, after=take_back)
        await settle(library)
        library.close()

    asyncio.run(main())
    assert seen == {(*old, True)}


def test_a_file_that_is_closed_during_its_probe_stays_closed_once_it_is_replaced(tmp_path):
    config = host_config(tmp_path, models_in_vault=False)

    async def main():
        async def close():
            config.defaults = Policy(customers=())

        def replace_once_offered():
            if offered(library) == [(*wrong, True)]:
                library._on_change = lambda: None
                put(config, "new")

        library = await opened(config)
        library._on_change = replace_once_offered
        wrong = put(config, "old")
        await take_up(library, after=close)
        await settle(library)
        config.defaults = Policy(customers=("*",))
        library.apply_policy()
        await settle(library)
        library.close()
        return [(offer.current, offer.interface.customers) for offer in library.offers()]

    assert asyncio.run(main()) == [(True, None), (False, ())]


@pytest.mark.parametrize("again", [False, True])
def test_a_chmod_keeps_no_file_off_offer(tmp_path, again):
    config = host_config(tmp_path, models_in_vault=False)

    async def chmod():
        await asyncio.sleep(0.02)  # a file's times are coarse
        (config.models / "lag.fmu").chmod(0o644)

    async def main():
        library = await opened(config)
        key = put(config, "old")
        await take_up(library, chmod, chmod if again else None)
        assert offered(library) == [(*key, True)]
        await library.refresh(0)
        assert again or not library.unready
        library.close()

    asyncio.run(main())


@pytest.mark.parametrize("restart", [False, True])
def test_a_link_that_is_switched_and_switched_back_offers_the_build_that_it_names(tmp_path, restart):
    config = host_config(tmp_path, models_in_vault=False)
    for which, data in builds().items():
        (tmp_path / which).write_bytes(data)

    async def link(which):
        (config.models / "lag.fmu").unlink(missing_ok=True)
        (config.models / "lag.fmu").symlink_to(tmp_path / which)

    async def main():
        library = await opened(config)
        await link("old")
        await take_up(library, lambda: link("new"), lambda: link("old"))
        if restart:
            library.close()
            library = await opened(config)
        await refresh_until(library, lambda: offered(library))
        library.close()
        return offered(library)

    assert asyncio.run(main()) == [("lag", sha256(builds()["old"]), True)]
