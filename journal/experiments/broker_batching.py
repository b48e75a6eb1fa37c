# Runs at commit 24dd8d6, where it is not in the tree.
"""Two ways to take a broker's answers in batches, each switched on and off every second of one run.

Call `nap()` or `defer()` before `convoy broker` starts, as from a `.pth` file, and run a batch on a fleet
with one broker. It prints the main thread's CPU for each answer of a scout, by setting.
"""

import time
from collections import Counter

from convoy.broker.inbox import Inbox
from convoy.master.scouts.scouting import Scouting


class Turns:
    def __init__(self, *settings):
        self.settings, self.turn, self.until_s = settings, 0, 0.0
        self.cpu_s, self.answers = Counter(), Counter()
        self.began_cpu_s, self.count = 0.0, 0

    @property
    def setting(self):
        return self.settings[self.turn % len(self.settings)]

    def note_answer(self):
        self.count += 1
        if time.monotonic() > self.until_s:
            if self.count > 200:
                self.cpu_s[self.setting] += time.thread_time() - self.began_cpu_s
                self.answers[self.setting] += self.count
                print({key: round(1e6 * self.cpu_s[key] / n) for key, n in self.answers.items()}, flush=True)
            self.turn, self.until_s = self.turn + 1, time.monotonic() + 1.003
            self.began_cpu_s, self.count = time.thread_time(), 0


def nap():
    """The event loop sleeps whenever its inbox is empty, so that messages gather in the sockets."""
    turns, serve, take, woke_s = Turns(0, 0.003, 0.008, 0.02), Inbox._serve, Scouting.take, [0.0]

    def rest():
        time.sleep(max(woke_s[0] + turns.setting - time.monotonic(), 0))
        woke_s[0] = time.monotonic()

    def serve_and_rest(inbox):
        serve(inbox)
        if turns.setting and not inbox._waiting:
            inbox._call_soon(rest)

    Inbox._serve = serve_and_rest
    Scouting.take = lambda *arguments: (turns.note_answer(), take(*arguments))


def defer():
    """A loop's answers stay packed until its round's last one has come."""
    turns, take, advance, held = Turns(False, True), Scouting.take, Scouting.advance, {}

    def drain(loop):
        now_s = loop._clock.now_s
        for marks, scouted, arrived_s in held.pop(loop, ()):
            loop._clock.now_s = arrived_s
            take(loop, marks, scouted)
        loop._clock.now_s = now_s

    def hold(loop, marks, scouted):
        turns.note_answer()
        held.setdefault(loop, []).append((marks, scouted, loop._clock.now_s))
        loop._members[marks].awaited = False
        if not turns.setting:
            drain(loop)

    def advance_if_due(loop):
        awaited = (member for member in loop._all if member.awaited and member.asked)
        if loop not in held or all(
            loop._clock.now_s - m.asked_s >= min(3 * m.answer_s, 0.5) for m in awaited
        ):
            drain(loop)
            advance(loop)

    Scouting.take, Scouting.advance = hold, advance_if_due
