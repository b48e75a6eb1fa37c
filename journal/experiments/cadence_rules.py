# Runs at commit 46659de, beside newton_world.py.
"""Rules for who goes in a round that lost; see ../who-goes-when.md. It takes newton_world.py's arguments.

python journal/experiments/cadence_rules.py DIR 'rule=rest' 'rule=gs near=0' 'rule=eager' -r 0
"""

from convoy.master.scouts.scouting import Scouting
from convoy.wire._native import common_rows

import newton_world

SETTINGS = {"rule": "", "period": 2, "near": 1.0, "part": 0.0, "stragglers": 2}
apply, ask, advance = newton_world.apply, Scouting._ask, Scouting.advance
note_round, renew_echoes = Scouting._note_round, Scouting._renew_echoes


def apply_rule(scheme):
    for setting in scheme.split():
        name, value = setting.split("=")
        if name in SETTINGS:
            SETTINGS[name] = type(SETTINGS[name])(value)
        else:
            apply(setting)


def first_change(loop, member, solver, end):
    first, held = member.marks.proven + 1, member._inputs
    if member._told_echoes is None or not held.first_step <= first <= end:
        return first
    rows = solver.inputs(
        member.index, first, loop._exact.sheet.inputs(member.marks.index, first, end + 1 - first)
    )
    cells = member.marks.group.spec.input_cells
    same = common_rows(cells, rows, held.rows[(first - held.first_step) * cells * 8 :])
    return min(first + same, max(member._signals.end_step, first))


def ask_by_rule(loop, member, solver, end, usual_s):
    rule, period, front = SETTINGS["rule"], SETTINGS["period"], loop._front()
    if rule not in ("sync", "rest", "gs"):
        return ask(loop, member, solver, end, usual_s)
    if member.index == 0:
        loop.changes = {each: first_change(loop, each, solver, end) - front for each in loop._all}
        loop.count = getattr(loop, "count", 0) + 1
    rested, near = getattr(member, "rested", 0), SETTINGS["near"] * loop.window.steps_a_round + 16
    if rule == "gs":
        near += min(loop.changes[loop._members[producer]] for producer, *_ in member.marks.inner) - 13
    due = loop.count % period == 0 if rule == "sync" else rested >= period - 1
    member.rested = 0 if due or loop.changes[member] < near else rested + 1
    if SETTINGS["part"] and loop.count % period:
        end = min(end, front + max(int(SETTINGS["part"] * (end - front)), loop.changes[member] + 64))
    return not member.rested and ask(loop, member, solver, end, usual_s)


def advance_early(loop):
    waiting = [member for member in loop._all if member.asked and member.awaited]
    quorum = len(waiting) <= SETTINGS["stragglers"] and loop._clock.now_s > loop._round_s + 0.03
    if SETTINGS["rule"] == "eager" or (SETTINGS["rule"] == "quorum" and quorum):
        for member in waiting:
            member.awaited = False
    advance(loop)


def once_a_round_trip(call):
    def paced(loop, *arguments):
        if SETTINGS["rule"] != "eager" or not loop._rounds or loop._clock.now_s >= loop._round_s + 0.075:
            call(loop, *arguments)

    return paced


newton_world.apply, Scouting._ask, Scouting.advance = apply_rule, ask_by_rule, advance_early
Scouting._note_round, Scouting._renew_echoes = once_a_round_trip(note_round), once_a_round_trip(renew_echoes)

if __name__ == "__main__":
    newton_world.main()
