"""Times, on the fake clock, a master that saves no row until a second copy has given it too.

    PYTHONPATH=tests python journal/experiments/compare_before_saving.py

It is a sketch of the wait alone: it does not mend the rows that differ.
"""

from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.master.copies.repeats import Repeats
from convoy.master.exact.run import ExactRun

SUPPLIERS = ["ash", "birch"]
LOOP, LONG = toys.ring(SUPPLIERS, 600), toys.ring(SUPPLIERS, 30_000)
CHAIN = replace(LONG, connections=LONG.connections[1:])


def released(exact, released=ExactRun.released):
    return min(released(exact), *(max(marks.repeated, 0) for marks in exact.groups))


def feed(repeats, copy):
    slot = copy.slot
    slot.ageing.note(slot.marks.real, repeats._clock.now_s)
    repeats._feeder.feed(copy, min(slot.marks.stage.released, slot.ageing.step))


def comparing(stack):
    stack.enter_context(patch.object(ExactRun, "released", released))
    stack.enter_context(patch.object(Repeats, "feed", feed))
    stack.enter_context(patch("convoy.master.copies.repeats._EARLY_FROM_S", 0.0))


def measure(scenario, kills_second=False, **settings):
    world, gap_s, last = World(), 0.0, None
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, exact_state=False, **settings)
    log, began_s = world.submit(scenario, scouts=False), world.now_s
    while (status := log.status()).state != "finished":
        if world.now_s > began_s + 200:
            return f"stands at step {status.saved_step}"
        if status.saved_step > (last[1] if last else 0):
            gap_s, last = max(gap_s, world.now_s - last[0] if last else 0), (world.now_s, status.saved_step)
        hosts = [host for host in world.hosts.values() if host.agent]
        seconds = [host for host in hosts if any(each.burden.second for each in host.agent.copies.values())]
        if kills_second and status.saved_step > status.steps // 2:
            kills_second = seconds[0].kill()
        world.run(0.1)
    return f"{world.now_s - began_s:.1f} s, and at most {gap_s:.1f} s between saves"


for compares in False, True:
    with ExitStack() as stack:
        stack.enter_context(
            patch("convoy.master.copies.feeder._CREDIT_STEPS", 11_000)
        )  # as 65,536 of 180,000
        if compares:
            comparing(stack)
        print("Comparing first" if compares else "As it is")
        print("  a loop:", measure(LOOP))
        print("  a chain:", measure(CHAIN))
        print("  a loop whose second copy's host dies:", measure(LOOP, kills_second=True))
        print("  a loop with one seat a host:", measure(LOOP, seats=1))
