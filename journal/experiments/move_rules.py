# Runs at commit 572dd92, where it is bench/move_rules.py.
"""The ways of moving groups that lost, as patches of the package. See journal/placement-and-moves.md."""

from collections import defaultdict
from random import Random
from statistics import median

from convoy.master import masters, moves
from convoy.master.crew import TEND_S


def never():
    moves.review = lambda hosts, now_s: {}


class Chance:
    """Release 0.2: each master lets each of its groups go with the chance that makes the sum right."""

    def __init__(self):
        self.random, self.now_s = Random(0), 0.0
        self.leaving_per_s, self.spare_cores = {}, {}
        moves.review, moves.is_due, moves.destinations = self.review, self.is_due, self.destinations

    def review(self, hosts, now_s):
        self.now_s = now_s
        for host in hosts:
            self.leaving_per_s[host] = self.spare_cores[host] = 0.0
        hosts = [host for host in hosts if host.reachable]
        sound = [host for host in hosts if not host.slow_until_s > now_s]
        if len(hosts) < 2 or not sound:
            return {}
        mean = sum(host.load.wanted_cores for host in sound) / sum(host.offer.cores for host in sound)
        working = [host for host in sound if host.load.units] or sound
        for host in hosts:
            share = host.load.wanted_cores / host.offer.cores
            busier = share > max(mean * 1.1, mean + 0.03)
            others_s = median([other.lag_s for other in working if other is not host] or [0.0])
            overloaded = busier and share / max(host.load.slowdown, 1.0) > mean * 1.1
            lagging = host.lag_s > 2.5 * others_s + max(0.003, 0.1 * host.round_trip_s)
            host.lagging_reviews = (host.lagging_reviews + 1) * (
                lagging and not overloaded and len(working) > 1
            )
            if host.lagging_reviews >= 4:
                host.slow_until_s, self.leaving_per_s[host] = now_s + 120, 1 / 3
            elif busier:
                self.leaving_per_s[host] = (1 - mean / share) / 10
            elif host in sound:
                self.spare_cores[host] = max(mean - share, 0.0) * host.offer.cores
        return {}

    def is_due(self, copy):
        if not copy.attached or self.random.random() >= self.leaving_per_s.get(copy.host, 0.0) * TEND_S:
            return False
        settled = self.now_s - copy.placed_s > 10 and copy.recovery_s is not None and copy.recovery_s < 10
        return settled or copy.host.slow_until_s > self.now_s

    def destinations(self, copy, candidates, now_s):
        here = copy.host
        others = [host for host in candidates if host is not here]
        if here.slow_until_s > now_s:
            return [host for host in others if host.slow_until_s <= now_s]
        share = here.load.wanted_cores / here.offer.cores
        roomy = [
            host
            for host in others
            if self.spare_cores[host]
            and (host.load.wanted_cores + 1.5 * copy.cores) / host.offer.cores < share
        ]
        return self.random.choices(roomy, [self.spare_cores[host] for host in roomy]) if roomy else []


def shares():
    """Each master takes its own part of a host's excess off it, costliest first. Hosts name nothing."""
    from convoy.host import copy as tenant

    tenant._OUTLOOK_S = 1.0
    review, tick, rest_until_s = moves.review, masters.Masters.tick, defaultdict(float)
    levels = {}

    def note_levels(hosts, now_s):
        levels.update(review(hosts, now_s))
        return {}

    def shed(self, now_s, *arguments):
        levels.clear()
        tick(self, now_s, *arguments)
        for host, level in levels.items():
            if level.own_share < 1.03 * level.mean_share or not level.takers or now_s < rest_until_s[host]:
                continue
            own = [copy for _, copy in self._context.copies.values() if copy.host is host and copy.attached]
            due_cores = sum(copy.cores for copy in own) * (1 - level.mean_share / level.own_share)
            for copy in sorted(own, key=lambda copy: -copy.cores):
                if 0 < copy.cores < 1.5 * due_cores:
                    due_cores -= copy.cores
                    copy.move_to = self.hosts.random.choice(level.takers).name
                    rest_until_s[host] = now_s + 2.5

    moves.review, masters.Masters.tick = note_levels, shed


RULES = {"package": lambda: None, "never": never, "chance": Chance, "shares": shares}
