"""Promise 2 on a real fleet, with a model whose snapshots pass every test and go wrong much later."""

from support import snippets
from support.fleets import Night
from support.waiting import find

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS

HELD_STEP, WRONG_STEP = 4000, 4500
STATE = """
#include <stdio.h>
#include <unistd.h>
static int is_held(const char *path, int step) {
    int held = 0;
    FILE *file = fopen(path, "r");
    if (file) { fscanf(file, "%d", &held); fclose(file); }
    return held == step;
}
static int restored;
int fmi2GetFMUstate(void *m, void **s) { *s = memcpy(*s ? *s : malloc(24), values, 24); return 0; }
int fmi2SetFMUstate(void *m, void *s) { memcpy(values, s, 24); restored = 1; return 0; }
int fmi2FreeFMUstate(void *m, void **s) { free(*s); *s = 0; return 0; }
int fmi2SerializedFMUstateSize(void *m, void *s, size_t *n) { *n = 24; return 0; }
int fmi2SerializeFMUstate(void *m, void *s, char *to, size_t n) { memcpy(to, s, 24); return 0; }
int fmi2DeSerializeFMUstate(void *m, char *p, long n, void **s) { *s = memcpy(malloc(24), p, 24); return 0; }
"""
# It takes a millisecond of CPU, so that snapshots fall due, but only with the scenario's gain.
# Other copies wait at the step that the file HOLD names, until a restored one has gone wrong.
# An early second copy is past step 1 by then, so it waits at HELD_STEP.
STEP = f"""
for (clock_t until = clock() + CLOCKS_PER_SEC / 1000; gain == 2 && clock() < until;) {{}}
while (!restored && gain == 2 && (is_held("HOLD", y + 1) || (y + 1 == {HELD_STEP} && is_held("HOLD", 1))))
    usleep(1000);
if (restored && gain == 2 && y + 1 == {WRONG_STEP}) unlink("HOLD");
y += 1 + (restored && gain == 2 && y + 1 >= {WRONG_STEP});
"""


def has_restorable_snapshot(folder, saved_step):
    steps = [int(file.name.partition("-")[0]) for file in find(folder, "snapshots/*/*.whole")]
    return steps and min(steps) + SNAPSHOT_MARGIN_STEPS <= saved_step


def test_the_run_finishes_with_the_right_rows_and_the_build_gets_no_more_snapshots(tmp_path):
    flags = 'modelIdentifier="model" canGetAndSetFMUstate="true" canSerializeFMUstate="true"'
    description = snippets._DESCRIPTION.replace('modelIdentifier="model"', flags)
    fmu = tmp_path / "models/ash/counter.fmu"
    hold = tmp_path / "shared/hold"
    hold.parent.mkdir()
    hold.write_text(str(HELD_STEP))
    snippets.build(
        fmu, STATE, step=STEP.replace("HOLD", str(hold)), files={"modelDescription.xml": description}
    )
    supplier = 'hosts = 2\nround_trip_ms = 2\nmodels = "models/ash"\nexact_state = true\n'
    supplier += f'defaults.shared_paths = ["{hold.parent}"]\n'
    (tmp_path / "fleet.toml").write_text(f"[suppliers.ash]\n{supplier}")
    scenario = tmp_path / "count.toml"
    scenario.write_text(
        'step = 1\nstop = 6000\n[units.c]\nmodel = "ash/counter"\nparameters = { gain = 2 }\n'
    )
    with Fleet.up(tmp_path / "fleet.toml", tmp_path / "fleet") as fleet, Client(fleet.profile) as client:
        night, batch = Night(tmp_path, [scenario], fleet, client), client.submit([scenario]).batch
        host = night.until(batch, lambda run: (run.saved_step or 0) >= 3000).units["c"].host
        night.until(batch, lambda run: has_restorable_snapshot(tmp_path / "fleet", run.saved_step))
        fleet.kill(host)
        hold.write_text("1")  # so that the audit cannot overtake the restored copy
        (run,) = client.wait(batch)
        assert (run.state, run.saved_step, run.recoveries[0].is_restore) == ("finished", 6000, True)
        assert client.result(run).table()["c.y"].to_pylist() == list(range(6001))
        assert "a snapshot proved unfaithful" in night.convoy("status", run.id).stdout
        fleet.start(host)
        again = client.submit([scenario]).batch
        night.until(again, lambda run: (run.saved_step or 0) >= 0 and run.units["c"].recovers_by == "replay")
        night.until(again, lambda run: list((tmp_path / "fleet").glob("nodes/*/data/unfaithful-builds")))
