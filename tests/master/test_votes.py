"""One host errs alike every time. It confirms itself only while it is alone (bugs 4226, 4320, 4322).

For a longer search: STORIES=5000 pytest tests/master/test_votes.py
"""

import os
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.host.copy import HostedCopy
from convoy.host.owner.config import Policy
from convoy.master.copies.differences import Differences
from convoy.master.placement.host import DEAD_S
from convoy.master.runlog import saved_places
from convoy.wire.formats.records import Kind

STEPS = 300
SCENARIO = toys.ring(["ash", "birch"], STEPS)
ROWS = toys.lockstep(SCENARIO)
BETWEEN_HOSTS = 'Unit "u1" (birch/toy) gave other rows on one host than on another'
FAULTS = ["cut", "hang up", "death", "worker", "drain", "pause", "takeover", "lower"]


class Story(World):
    """birch-1 errs at one step. `was_alone` says whether it has ever been left as the only host to ask.

    It last was at `alone_s`. At `deserted_s` the others were not just draining, but down.
    """

    def __init__(self, seed, hosts, wrong_step, **settings):
        self.names, self.paused = [f"birch-{n + 1}" for n in range(hosts)], set()
        super().__init__(seed)
        self.supplier("ash")
        self.supplier("birch", hosts, **settings)
        self.faulty, *self.sound = (self.hosts[name] for name in self.names)
        self.faulty.make_group = lambda spec: toys.ToyGroup(
            spec, self.faulty.files, lambda what, step: what == "step" and step == wrong_step
        )
        self.was_alone, self.alone_s, self.deserted_s = False, float("-inf"), float("-inf")
        self._up_s = dict.fromkeys(self.sound, self.now_s)
        self._watch()

    def _watch(self):
        """A master hears of a change a heartbeat later, and counts silence from the last heartbeat."""
        for host in self.sound:
            if host.link and host.agent:
                self._up_s[host] = self.now_s
        if all(
            self.now_s - up_s > DEAD_S - 2 or (host.agent and host.agent.draining)
            for host, up_s in self._up_s.items()
        ):
            self.was_alone, self.alone_s = True, self.now_s
        if self.now_s - max(self._up_s.values(), default=0) > DEAD_S - 2:
            self.deserted_s = self.now_s
        self.after(0.05, self._watch)

    def fail_over(self):
        super().fail_over()
        self.masters.hosts.enrolled = {"birch": self.names}
        for log in self.paused:
            self.masters.pause(log.job.id, self.now_s)

    def retire(self, host):
        """As its owner's `convoy host leave` does, once it is down."""
        self.names.remove(host.name)
        self.masters.forget_hosts([each for each in self.masters.hosts if each.name == host.name])

    def strike(self, fault, host, seconds):
        match fault:
            case "cut":
                host.cut = True
                host.hang_up()
                self.after(seconds, setattr, host, "cut", False)
            case "hang up":
                host.hang_up()
            case "death" if host.agent:
                host.kill()
                self.after(seconds, host.start)
            case "worker" if workers := [worker for worker in host.workers if worker.events]:
                self.random.choice(workers).events.ended(-9)
            case "drain" if agent := host.agent:
                agent.draining = True
                self.after(seconds, setattr, agent, "draining", False)
            case "pause" if (log := self.random.choice(self.logs)) not in self.paused and not is_over(log):
                self.paused.add(log)
                self.masters.pause(log.job.id, self.now_s)
                self.after(seconds + 0.1, self._resume, log)
            case "takeover":
                self.fail_over()
            case "lower":
                for agent in (each.agent for each in (self.faulty, *self.sound) if each.agent):
                    before, agent.config.defaults = replace(agent.config), Policy(seats=1)
                    agent.policy_changed(before)
                    agent.offer()

    def _resume(self, log):
        self.paused.remove(log)
        self.masters.depose(log.job.id, self.now_s)
        log.saved, log.epoch = len(log.records), log.epoch + 1
        if not is_over(log):
            self.masters.lead(log.job, log.epoch, log, self.now_s)


def is_over(log):
    return log.last(Kind.END) is not None


def model_kind(monkeypatch, kind):
    monkeypatch.setattr(Host, "has_images", kind != "open")
    monkeypatch.setattr(Host, "is_open", kind == "open")
    monkeypatch.setattr(Host, "is_pure", kind == "pure")


@pytest.mark.parametrize("seed", sorted({178, 597, *range(int(os.environ.get("STORIES", 60)))}))
def test_no_row_is_wrong_and_no_model_is_blamed_while_a_sound_host_can_be_asked(monkeypatch, seed):
    random = Random(seed)
    model_kind(monkeypatch, random.choice(["pure", "contained", "open"]))
    seats = random.choice([None, 1, 2])
    limit = random.choice([{"seats": seats}, {"defaults": Policy(seats=seats)}])
    world = Story(seed, random.choice([2, 3, 3]), random.randint(1, STEPS), **limit)
    world.run(random.choice([0, 4]))
    running = [world.submit(SCENARIO, scouts=random.random() < 0.2) for _ in range(random.randint(1, 3))]
    faults = random.choice([1, 3, 8])
    while running:
        assert world.now_s < 900, [log.status() for log in running]
        if faults and random.random() < 0.15:
            faults -= 1
            host = random.choice([world.faulty, *world.sound])
            world.strike(random.choice(FAULTS), host, random.choice([2, 10, 40]) * random.random())
        world.run(random.uniform(0.1, 0.9))
        for log in filter(is_over, running[:]):
            running.remove(log)
            status, rows = log.status(), log.rows()
            is_right = rows == ROWS[: len(rows)]
            assert is_right or world.was_alone
            if status.state == "finished":
                assert len(rows) == len(ROWS) and (is_right or world.now_s - world.deserted_s < 2)
            else:  # two hosts cannot show which is right, and saved rows cannot be taken back
                assert status.error.startswith(BETWEEN_HOSTS) and (len(world.sound) == 1 or not is_right)


@pytest.mark.parametrize(
    "seed", sorted({40, 57, 151, 159, 232, 268, 494, *range(int(os.environ.get("STORIES", 40)))})
)
def test_nor_when_faults_come_in_the_middle_of_a_vote(monkeypatch, seed):  # bug 4464
    """Each fault follows a difference at once, so it may lose the row that the vote is about."""
    random, note = Random(seed), Differences.note
    model_kind(monkeypatch, random.choice(["pure", "contained", "open"]))
    wrong_step, steps = random.choice([60, random.randint(1, 60)]), 60
    world = Story(seed, random.choice([3, 3, 4]), wrong_step, defaults=Policy(seats=random.choice([None, 2])))
    groups = random.choice([1, 1, 2])  # of birch. Two cannot run once the seats are lowered to one
    flaw = random.choice([
        lambda step: step == wrong_step,
        lambda step: step == wrong_step and random.randint(1, 3),
        lambda step: step == wrong_step and random.random() < 0.7,
        lambda step: random.random() < 0.05,
    ])  # fmt: skip
    world.faulty.make_group = lambda spec: toys.ToyGroup(
        spec, world.faulty.files, lambda what, step: what == "step" and flaw(step)
    )

    def strike():
        host = random.choice([world.faulty, *world.sound])
        fault = random.choice(["pause", "takeover", random.choice(FAULTS[: -1 if groups > 1 else None])])
        world.strike(fault, host, random.choice([1, 10]) * random.random())

    def noting(*arguments):
        if faults and faults.pop():
            world.after(random.choice([0.01, 0.3, 2]) * random.random(), strike)
        return note(*arguments)

    faults = [random.random() < 0.5 for _ in range(10)]
    monkeypatch.setattr(Differences, "note", noting)
    for host in world.sound:  # so that the faulty one gives the first rows
        world.strike("drain", host, 5)
    world.run(4)
    for host in random.sample(world.sound, random.randint(1, len(world.sound) - 1)):
        world.strike("cut", host, random.uniform(5, 40))
    scenario = toys.ring(["ash", "birch"] * groups, steps)
    log = world.submit(scenario, scouts=False)
    right, is_right = toys.lockstep(scenario), True
    while not is_over(log):
        assert world.now_s < 900, log.status()
        world.run(0.25)
        if is_right and (rows := log.rows()) != right[: len(rows)]:
            assert world.now_s - world.alone_s < 2
            is_right = False
    if log.status().state == "finished":
        assert log.rows() == right or world.now_s - world.deserted_s < 2
    else:  # the faulty host has saved wrong rows or contradicted itself, with no other to ask
        asked = {each.host for each in saved_places(log).differences}
        assert not is_right or (asked == {"birch-1"} and world.now_s - world.alone_s < 2), log.status().error


@pytest.mark.parametrize("seed", range(int(os.environ.get("STORIES", 20))))
def test_with_one_host_dead_for_good_a_run_ends_or_names_its_dispute_until_that_is_retired(monkeypatch, seed):
    random = Random(seed)
    model_kind(monkeypatch, random.choice(["pure", "contained", "open"]))
    world = Story(seed, 3, random.randint(1, STEPS), defaults=Policy(seats=random.choice([None, 1, 2])))
    hosts = [world.faulty, *world.sound]
    world.run(4)
    log, dead = world.submit(SCENARIO, scouts=False), random.choice(hosts)
    for fault in random.sample([None, *random.choices(FAULTS[:-1], k=4)], 5):
        world.run(8 * random.random())
        if fault:
            world.strike(fault, random.choice(hosts), 10 * random.random())
        else:
            dead.kill()
            dead.start, hosts = lambda: None, [host for host in hosts if host is not dead]
            world.after(11, dead.kill)  # it may have been about to start
    for _ in range(300):
        world.run(1 - is_over(log))
    if not is_over(log):
        assert "gave different rows" in log.status().notes[0], log.status()  # bug 4860
        if dead.name in log.status().notes[0]:
            return  # the other must not confirm itself
        world.retire(dead)
        world.until(lambda: is_over(log), 300)  # bug 5731
    if log.status().state == "finished":
        assert log.rows() == ROWS or world.was_alone
    else:
        assert log.status().error.startswith(BETWEEN_HOSTS) or world.was_alone, log.status()


def test_a_run_says_that_it_waits_for_a_third_host():  # bug 4860
    world = Story(0, 2, wrong_step=100)
    world.run(4)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: "a replay on" in " ".join(log.status().notes))
    world.sound[0].kill()
    world.run(60)
    assert (log.status().state, log.status().notes[0]) == (
        "stalled",
        "u1: birch-1 and birch-2 gave different rows, so it waits for another host of birch to judge them.",
    )
    assert not any("will take" in note or "one instance" in note for note in log.status().notes)


@pytest.mark.parametrize("wrong_step", [-1, 100, STEPS])
def test_a_host_that_drains_checks_the_only_other_before_a_run_finishes(wrong_step):  # bug 5730
    world = Story(0, 2, wrong_step)
    agent, spare_units = world.sound[0].agent, []
    agent.draining = True
    world.run(4)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: spare_units.append((agent.units, agent.spare_units)) or is_over(log))
    assert set(spare_units) == {(0, 0), (1, 1)}  # so its drain never has to wait
    if wrong_step < 0:
        assert (log.status().state, log.status().on_one_host) == ("finished", [])
    else:
        assert log.status().error.startswith(BETWEEN_HOSTS)


def test_a_stopped_second_copy_stalls_its_run_and_says_so(monkeypatch):  # bug 5822
    world = Story(0, 2, wrong_step=-1)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    second = world.masters._runs[log.job.id].roster.slots[1].second
    stuck = property(lambda hosted: "stopped" if hosted.place.copy == second.name else None)
    with monkeypatch.context() as patch:
        patch.setattr(HostedCopy, "stuck", stuck)
        world.run(2)
        assert (log.status().state, log.status().waiting_for) == ("stalled", ["birch"])
        assert log.status().notes[0] == f"The worker of u1 on {second.host.name} has been stopped."
    world.run(2)
    assert log.status().state == "running"


def test_a_copy_that_has_outlived_its_line_does_not_vote_again_under_a_new_master():  # bug 5732
    world = Story(0, 1, wrong_step=-1, seats=1)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().computed_step > 100)
    slot = world.masters._runs[log.job.id].roster.slots[1]
    slot.renew_line(slot.working)  # as when its forerunner in that line has differed
    world.run(2)
    world.fail_over()
    world.run(2)
    assert log.status().saved_step <= 0
    world.finish()
    assert log.rows() == ROWS


def test_a_run_whose_rows_are_being_taken_back_still_shows_its_progress():  # bug 4460
    world = Story(0, 3, wrong_step=100)
    for host in world.sound:
        world.strike("drain", host, 5)
    world.run(4)
    log, shown = world.submit(SCENARIO, scouts=False), []
    while not is_over(log):
        shown.append(log.status())
        world.run(0.002)
    assert "taken back" in log.status().notes[0]
    assert all(each.state != "stalled" and not each.waiting_for for each in shown)
    assert all(a.saved_step <= b.saved_step for a, b in pairwise(shown))


@pytest.mark.parametrize("sick_s", [60, 65])
@pytest.mark.parametrize("recovers", ["first", "other", "both"])
def test_when_all_hosts_lose_second_copies_any_that_recovers_gets_one(recovers, sick_s):  # bug 4461
    def kill_new_workers():
        for worker in [each for name in sorted(sick) for each in world.hosts[name].workers]:
            if worker.events and worker is not first:
                worker.events.ended(-9)
        world.after(0.002, kill_new_workers)

    world, sick = Story(0, 2, wrong_step=-1), set()
    world.run(4)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    home = log.status().units["u1"].host
    first, other = world.hosts[home].workers[0], next(name for name in world.names if name != home)
    sick.update(world.names)
    kill_new_workers()
    world.run(sick_s)
    assert log.status().state == "stalled"
    sick.difference_update({"first": [home], "other": [other], "both": [home, other]}[recovers])
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS)
    assert log.status().on_one_host == ["u1"] * (recovers == "first")


def test_a_host_that_comes_back_checks_the_rows_that_the_other_gave_alone():
    world = Story(0, 2, wrong_step=20)
    world.run(4)
    world.strike("cut", world.sound[0], 12)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    world.fail_over()
    world.finish()
    assert log.status().error.startswith(BETWEEN_HOSTS) and "may be wrong" in log.status().error


@pytest.mark.parametrize(("hosts", "away_s", "units"), [(2, 600, ["u1"]), (2, 10, []), (1, 0, [])])
def test_a_run_says_if_its_suppliers_other_hosts_could_not_check_it(hosts, away_s, units):
    world = Story(0, hosts, wrong_step=-1)
    world.run(4)
    for host in world.sound:
        world.strike("death", host, away_s)
    log = world.submit(SCENARIO, scouts=False)
    world.finish()
    assert (log.status().on_one_host, len(log.status().notes)) == (units, len(units))


@pytest.mark.parametrize("fault", ["pause", "takeover"])
def test_an_outvoted_host_gets_no_copy_again_though_the_others_are_away(fault):
    world = Story(0, 3, wrong_step=20)
    for host in world.sound:
        host.agent.draining = True
    world.run(4)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().computed_step > 0)
    for host in world.sound:
        host.agent.draining = False
    world.until(lambda: log.status().saved_step > 20)
    for host in world.sound:
        world.strike("death", host, 40)
    world.strike(fault, world.faulty, 3)
    world.run(30)
    assert log.status().state == "stalled" and not world.faulty.agent.copies
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS)


def test_a_twin_goes_to_another_host_where_the_vault_is_shared(monkeypatch):
    model_kind(monkeypatch, "pure")
    world, scenario = Story(0, 3, wrong_step=1100), toys.ring(["ash", "birch"], 1500)
    for host in world.sound:
        host.agent.draining = True
    world.run(4)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step > 0)
    for host in world.sound:
        host.agent.draining = False
    world.until(lambda: log.status().saved_step > 1000)
    world.vault = {key: each for key, each in world.vault.items() if "/line/" not in key[0]}
    for host in world.sound:
        host.slice_s = 0.1
        for worker in [each for each in host.workers if each.events]:
            worker.events.ended(-9)
    world.until(lambda: sum(len(host.agent.copies) for host in (world.faulty, *world.sound)) == 3)
    assert len(world.faulty.agent.copies) == 1
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
