"""What a change of offer costs a host and its line (bug 963)."""

import asyncio
import shutil

from support.lab import U, Y, var
from support.library import opened, put, settle
from support.supplier import host_config
from support.waiting import until

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.host.models import offering

INTERFACE_BYTES = 650 * 650 * 9


def test_a_fleet_is_up_once_its_offer_has_arrived_and_a_new_model_sends_no_other_again(lab):
    table = var("map", 5, "parameter", 0, inner='<Dimension start="650"/>' * 2)
    lab.fmu("motor", [U, Y, table], fmi=3, step="R[2] += h;")
    tiny = lab.fmu("tiny", [U, Y])
    lab.up(more='link_mbit_s = 6\ndefaults.values = ["*"]')
    fleet = Fleet(lab.dir)
    with Client(fleet.profile) as client:
        assert [each.name for each in client.models().models] == ["motor", "tiny"]
        shutil.copy(tiny, lab.folder / "new")
        (lab.folder / "new").rename(tiny.with_name("new.fmu"))
        until(lambda: len(client.models().models) == 3)
    assert INTERFACE_BYTES < fleet.traffic()["s"].sent_bytes < 1.5 * INTERFACE_BYTES


def test_a_host_applies_its_terms_only_to_the_model_that_is_new(tmp_path, monkeypatch):
    config, names, narrowed = host_config(tmp_path), set(), offering.narrowed

    async def main():
        put(config, "old", "first")
        library = await opened(config)
        await settle(library)
        monkeypatch.setattr(offering, "narrowed", lambda it, terms: names.add(it.name) or narrowed(it, terms))
        put(config, "new", "second")
        await settle(library)
        assert len(library.offers()) == 2 and names == {"second"}

    asyncio.run(main())
