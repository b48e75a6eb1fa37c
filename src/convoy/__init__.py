"""Convoy runs one FMI co-simulation out of models that stay on their owners' machines.

docs/architecture.md has the design and the words. Imports point down this list, as tests/test_layers.py
checks:

    cli, web                    Commands; the dashboard, and plain HTTP.
    fleet, examples, reference  Deployments; stand-in models; results from a plain loop.
    checker                     Judges what clients saw, and imports nothing else of Convoy.
    client                      The Python API, results, forecasts and comparison.
    broker, host                The two services. Neither imports the other.
    judge                       Checks and figures over saved rows.
    log, master                 Replication; stepping, scouting and placement.
    within                      Which value in its band an input gets.
    fmi, vault                  FMUs; snapshots. No broker or client imports them.
    objects                     Folders and buckets, for vaults and archives.
    wire                        Messages, blocks, connections and identity.
    scenario                    The scenario file and its plan.

A run's path starts at master/run.py, a request's at broker/api/dispatch.py, and a host's at host/agent.py.
These and `log` do no I/O and read no clock, so the simulators run the same code. The hot spots are C, in
`native` folders. To follow one thing through the source:

A step is saved. `Saver.write_rows` in master/saver.py appends it. `Disk.commit` in
broker/storage/sqlite_store.py fsyncs it on each broker. `Replication.advance` in log/replication.py counts a
majority, and `Run.note_saved` in master/run.py hears of that.

A run is admitted by the directory (broker/admission/admitter.py), by its master
(broker/runs/memory_budget.py, master/placement/admission.py), and by hosts: master/starting/reserving.py
asks, and host/admission/reservations.py grants.

A unit is restored. master/copies/supervisor.py replaces a working copy, and master/copies/seconds.py a second
one. `HostedCopy` in host/copy.py starts it, with what host/snapshots/store.py fetches. `restore` in
fmi/runner/image.py loads an image, and in fmi/run/state.py a saved state. host/workers/stepper.py replays.
"""

TYPE_CHECKING = False  # workers import this package, and `typing` would cost each of them memory

if TYPE_CHECKING:
    from convoy.client.api import Client

__all__ = ["Client"]


def __getattr__(name: str) -> "type[Client]":
    if name != "Client":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from convoy.client.api import Client

    return Client
