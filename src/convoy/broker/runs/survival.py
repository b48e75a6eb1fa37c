"""Which losses the cluster would survive now, judged by where each log is and not by where it should be."""

from collections import Counter
from itertools import accumulate

from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.wire.messages.peers import Exposure, FindExposure
from convoy.wire.messages.survival import Survival

_LOGS_A_SLICE = 1000
_ANSWER_S = 5.0


async def survey(cluster: Cluster) -> Survival | None:
    """None unless every broker that is heard answers.

    Only those in the state `up` count as replicas: one that is starting may not have a vote yet.
    """
    directory, peers = cluster.directory, cluster.peers
    listed = directory.brokers.keys() - directory.lost
    question = FindExposure(directory.version, frozenset(listed & peers.ready().keys()))
    heard = sorted(listed & peers.beats.keys())
    asked = [cluster.tasks.spawn(peers.ask(name, question, Exposure, _ANSWER_S)) for name in heard]
    answers = [await each for each in asked]
    if not answers or None in answers:
        return None
    vital = set[str]().union(*(each.vital_sites for each in answers))
    site_of = {name: each.site for name, each in directory.brokers.items()}
    working = sorted({site for name in question.up if (site := site_of.get(name))})
    to_move = Counter[str]()
    for each in answers:  # any member's word counts, as a newcomer may not know of its logs yet
        to_move |= Counter(each.logs_to_move)
    return Survival(
        machines=min(each.spare_machines for each in answers),
        sites={site: site not in vital for site in working or cluster.topology().site_names},
        logs_to_move=to_move.total(),
        not_up=sorted(listed - question.up),
        sees_all_logs=len(listed) - len(heard) < cluster.replicas,
    )


async def answer(cluster: Cluster, question: FindExposure) -> Exposure | None:
    """For the logs that this broker holds."""
    if not await cluster.directory_log.reach(question.version, 1.0):
        return None
    held: Counter[tuple[tuple[str, ...], ...]] = Counter()
    held.update({(members,): count for members, count in cluster.logs.shelved_counts().items()})

    def count(log: str) -> None:
        held[tuple(tuple(sorted(names)) for names in cluster.logs.member_sets(log))] += 1

    await cluster.tasks.sliced(cluster.logs.awake(), _LOGS_A_SLICE, count)
    brokers, topology = dict(cluster.directory.brokers), cluster.topology()
    site_names = cluster.directory.sites()  # one that is being retired may still have majorities
    exposure = Exposure(cluster.replicas // 2, set(), {})

    def judge(sets: tuple[tuple[str, ...], ...]) -> None:
        for members in sets:
            up = [brokers[name] for name in members if name in question.up and name in brokers]
            spare = len(up) - majority(members)
            worst_first = sorted(Counter(each.machine for each in up).values(), reverse=True)
            spare_machines = sum(lost <= spare for lost in accumulate(worst_first))
            exposure.spare_machines = min(exposure.spare_machines, spare_machines)
            # A broker that was leaving when the cluster gained sites has none, and may be in any.
            sites = Counter(each.site for each in up)
            exposure.vital_sites.update(s for s in site_names if sites[s] + sites[None] > spare)
        if len(sets) > 1 or not topology.allows(sets[0]):
            exposure.logs_to_move[repr(sets)] = held[sets]

    await cluster.tasks.sliced([sets for sets in held if sets], _LOGS_A_SLICE // 10, judge)
    return exposure
