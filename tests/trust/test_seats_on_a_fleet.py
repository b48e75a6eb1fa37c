"""A floating licence on real hosts and brokers, as its owner's audit log shows it."""

import json
from itertools import accumulate

from support import fmus
from support.trust import fleet_of, scenario
from support.waiting import until


def test_five_hosts_never_use_more_than_four_seats(tmp_path):
    fmus.build("slow", tmp_path / "models" / "ash")
    ash = {"hosts": 5, "round_trip_ms": 20, "policy": {"slow": {"seats": 4}}}
    with fleet_of(tmp_path, {"ash": ash}, brokers=3) as night:
        runs = [scenario(f"r{n}", 100, dict.fromkeys("ab"[: 1 + n % 2], "ash/slow")) for n in range(12)]
        batch = night.client.submit(runs).batch
        until(lambda: any(run.state == "finished" for run in night.client.status(batch)))
        night.fleet.kill("broker-2")
        assert {run.state for run in night.client.wait(batch)} == {"finished"}
    lines = [
        line
        for path in tmp_path.glob("fleet/nodes/*/credentials/audit/*.jsonl")
        for line in path.read_text().splitlines()
    ]
    changes = {"started": 1, "ended": -1}
    events = sorted((entry["time"], changes[entry["event"]]) for entry in map(json.loads, lines))
    assert max(accumulate(change for _, change in events)) == 4
