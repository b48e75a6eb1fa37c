"""Promise 2 on a real fleet, with a model whose snapshots pass every test and go wrong much later."""

from support import snippets
from support.fleets import Night
from support.gate import Gate
from support.waiting import find, until

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS

WRONG_STEP = 9000
STATE = """
static int restored;
int fmi2GetFMUstate(void *m, void **s) { *s = memcpy(*s ? *s : malloc(24), values, 24); return 0; }
int fmi2SetFMUstate(void *m, void *s) { memcpy(values, s, 24); restored = 1; return 0; }
int fmi2FreeFMUstate(void *m, void **s) { free(*s); *s = 0; return 0; }
int fmi2SerializedFMUstateSize(void *m, void *s, size_t *n) { *n = 24; return 0; }
int fmi2SerializeFMUstate(void *m, void *s, char *to, size_t n) { memcpy(to, s, 24); return 0; }
int fmi2DeSerializeFMUstate(void *m, char *p, long n, void **s) { *s = memcpy(malloc(24), p, 24); return 0; }
"""
# It takes a millisecond of CPU, so that snapshots fall due, but only with the scenario's gain.
STEP = f"""
for (clock_t until = clock() + CLOCKS_PER_SEC / 1000; gain == 2 && clock() < until;) {{}}
y += 1 + (restored && gain == 2 && y + 1 >= {WRONG_STEP});
"""


def restorable_lines(folder, saved_step):
    files = find(folder, "ash/snapshots/*/*.whole")
    return {f.parent for f in files if int(f.name.partition("-")[0]) + SNAPSHOT_MARGIN_STEPS <= saved_step}


def test_the_run_finishes_with_the_right_rows_and_the_build_gets_no_more_snapshots(tmp_path):
    flags = 'modelIdentifier="model" canGetAndSetFMUstate="true" canSerializeFMUstate="true"'
    description = snippets._DESCRIPTION.replace('modelIdentifier="model"', flags)
    fmu = tmp_path / "models/ash/counter.fmu"
    snippets.build(fmu, STATE, step=STEP, files={"modelDescription.xml": description})
    supplier = 'hosts = 2\nround_trip_ms = 2\nmodels = "models/ash"\nexact_state = true\n'
    (tmp_path / "fleet.toml").write_text(f"[suppliers.ash]\n{supplier}defaults.images = false\n")
    scenario = tmp_path / "count.toml"
    scenario.write_text(
        'step = 1\nstop = 9500\n[units.c]\nmodel = "ash/counter"\nparameters = { gain = 2 }\n'
    )
    gate = Gate(tmp_path, 7500)
    gate.join([scenario], "c.u")
    with Fleet.up(tmp_path / "fleet.toml", tmp_path / "fleet") as fleet, Client(fleet.profile) as client:
        night, batch = Night(tmp_path, [scenario], fleet, client), client.submit([scenario]).batch
        night.until(batch, gate.reached)
        gate.hold_at(8500)
        host = night.until(batch, gate.reached).units["c"].host
        night.until(batch, lambda run: (run.saved_step or 0) > 8400)  # far beyond any snapshot: bug 4500
        until(lambda: len(restorable_lines(tmp_path / "fleet", 8500)) == 2)
        fleet.kill(host)  # the survivor's new partner goes on from a snapshot of the lost copy
        night.until(batch, lambda run: run.recoveries)
        gate.release()
        (run,) = client.wait(batch)
        assert (run.state, run.saved_step, run.recoveries[0].stood_in) == ("finished", 9500, True)
        assert client.result(run).table()["c.y"].to_pylist() == list(range(9501))
        assert "a snapshot proved unfaithful" in night.convoy("status", run.id).stdout
        fleet.start(host)
        gate.hold_at(100)
        again = client.submit([scenario]).batch
        night.until(again, lambda run: (run.saved_step or 0) >= 0 and run.units["c"].recovers_by == "replay")
        night.until(again, lambda run: list((tmp_path / "fleet").glob("nodes/*/data/unfaithful-builds")))
