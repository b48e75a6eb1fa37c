"""A submission's key covers all its options, and means the same after an upgrade."""

from array import array

import numpy as np
import pytest
import zstandard
from msgspec import msgpack, structs
from support.front import Cluster, ring

from convoy.broker.submit import resolving
from convoy.scenario.model.definition import Doubt, Origin, Scenario, Series, Unit, Wire
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.wire.formats.packed_batch import pack_scenarios, unpack_scenarios
from convoy.wire.messages import requests as rq


def family(**of_tables):
    def table(rows):
        return Series(("v",), ("m/s",), *[array("d", range(rows)).tobytes()] * 2, **of_tables)

    unit = Unit("ash/toy", {"gain": 2}, origins={"gain": Origin.of(2)})
    rules = Rules({"low": Check(signal="a.y", max=1)}, {"peak": Figure(signal="a.y", take="max")})
    tables = {"own": table(2), "shared": table(2000)}
    one = Scenario("one", "night.toml", 0.1, 1.0, {"a": unit}, (Wire("own.v", "a.u"),), tables, rules=rules)
    return [one, structs.replace(one, name="two")]


@pytest.mark.parametrize("doubt", [None, Doubt(1, 2, "../cycle.csv: its last row may be a sum")])
def test_a_digest_is_the_one_that_the_released_brokers_have_stored(doubt):
    digest = resolving._digest(unpack_scenarios(pack_scenarios(family(doubt=doubt))))
    assert digest.hex() == "6ae818954b5e6d0f88c5f04fe4dac201"  # as 7361b0ec gives it


def test_a_key_is_refused_with_any_other_option():
    cluster, others = Cluster(), {"priority": 1, "scouts": False, "cold": True, "name": "night"}
    assert set(rq.Submit.__struct_fields__) == {*rq.Change.__struct_fields__, "key", "scenarios", *others}
    cluster.demand(request := cluster.submission([ring(1)]))
    for option, value in others.items():
        reason = "with no name" if option == "name" else "other options"
        assert reason in cluster.refusal(structs.replace(request, **{option: value}))


def test_a_key_of_0_5_0_names_the_upgrade_and_its_batch(monkeypatch):
    def pack_as_then(details):
        return zstandard.compress(msgpack.encode({"slots": details.slots, "notes": details.notes}))

    cluster = Cluster()
    with monkeypatch.context() as then:
        then.setattr("convoy.broker.directory.batches.pack", pack_as_then)
        then.setattr(resolving, "_digest", lambda parcel: b"hashed otherwise")
        batch = cluster.demand(request := cluster.submission([ring(1)])).batch
    refusal = cluster.refusal(request)
    assert "before the upgrade" in refusal and batch in refusal and "choose a new key" not in refusal


def test_a_key_outlasts_the_upgrade_with_single_precision_times(monkeypatch):  # bug 2329
    def pack_as_then(details):
        kept = {key: getattr(details, key) for key in ("slots", "notes", "later")}
        return zstandard.compress(msgpack.encode(kept))

    def request(times_s):
        table = Series(("v",), (None,), times_s.tobytes(), times_s.tobytes(), "hold", True)
        scenario = structs.replace(ring(1), tables={"t": table})
        return structs.replace(cluster.submission([scenario]), key="night")

    cluster, times_s = Cluster(), (np.arange(99) / 100).astype("f4").astype(float)
    with monkeypatch.context() as then:
        then.setattr("convoy.broker.directory.batches.pack", pack_as_then)
        cluster.demand(request(times_s))  # as 7361b0ec read them
    assert "before the upgrade" in cluster.refusal(request(times_s.round(2)))
    assert cluster.demand(request(times_s)).batch
