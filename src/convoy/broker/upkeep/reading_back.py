"""Shows that most of the brokers' machines get a new file from the archives."""

from convoy.broker.archive.stores import NO_ARCHIVE
from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.wire.messages.peers import ReadBack

_READ_BACK_S = 80.0


async def read_back(cluster: Cluster, question: ReadBack) -> str:
    stores = cluster.archive.stores
    try:
        for name in stores.all:
            if not await stores.has_intact(name, question.batch, question.file):
                return f"it finds a new file missing or damaged in {name}, which all must share"
    except Unavailable as error:
        return str(error)
    return "" if stores.all else NO_ARCHIVE


async def have_read_back(cluster: Cluster, question: ReadBack) -> None:
    machines, problem = cluster.machines(), "too few machines are up"
    # One broker speaks for each machine: this one for its own, and a slow one only if there is no other.
    beats = cluster.peers.beats
    order = sorted(machines.keys() & beats, key=lambda name: (name != cluster.name, beats[name].slow, name))
    needed, confirmed = majority(set(machines.values())), set[str]()
    for name in order:
        if len(confirmed) < needed and machines[name] not in confirmed:
            if (answer := await cluster.peers.ask(name, question, str, _READ_BACK_S)) == "":
                confirmed.add(machines[name])
            else:
                problem = f"{name}: {answer or 'no answer'}"
    if len(confirmed) < needed:
        raise Unavailable(f"most machines must read it back; {problem}")
