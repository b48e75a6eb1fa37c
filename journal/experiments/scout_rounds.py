# Runs at commit 572dd92, where it is bench/scout_rounds.py.
"""Ways to schedule and guess, on a fake clock, winners and losers. See journal/scout-rounds.md.

python bench/scout_rounds.py [--seed S] [--jobs N] [OPTION...]

Each cell gives steps a second, then for each real step: scout steps (by CPU), exchanges, and kB on the links.
"""

import argparse
import multiprocessing
import os
from collections import defaultdict

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
import zstandard
from convoy.examples.write import make
from convoy.fmi.run import scouts
from convoy.master import bounds, newton, proof, rings, scouting, turns, window
from convoy.master.sheet import Sheet
from convoy.wire.formats import row_deltas

from scout_world import Bench, prepared

CASES = [  # the example, its run, its pack's model if another, and the steps
    ("driver", 0, "", 15_000),
    ("driver", 0, "cells_fine", 15_000),
    ("thermal", 0, "", 30_000),
    ("thermal", 0, "cells_fine", 15_000),
    ("night", 0, "", 15_000),
    ("night", 4, "", 15_000),
]
NOISE = 1e-12  # a relative change below this is rounding, and is passed on as it is


def all_at_once():
    rings._STRONG = 99


def no_patience():
    all_at_once()
    turns._PATIENCE = 0


def in_step():
    all_at_once()

    def offer(self, now_s, gap_s, go):
        if not any(player.away for player in self._players.values()):
            for node in self._players:
                go(node)

    turns.Turns.offer = offer


def one_ring():
    rings._NOTABLE = 99


def work(scout_steps):
    return lambda: setattr(window, "_WORK", scout_steps)


def hold():
    inputs = Sheet.inputs
    Sheet.inputs = lambda self, group, first, count, guessed=False: inputs(self, group, first, count)


def whole_rows():
    row_deltas.pack_changes = lambda cells, rows, base, skip: rows
    row_deltas.unpack_changes = lambda cells, count, packed, base, skip: packed


def xor():
    """Each cell XOR the round before, in planes of bytes, through zstd."""

    def base_cells(cells, count, base, skip):
        known = np.frombuffer(base, np.uint64).reshape(-1, cells)[skip:] if skip >= 0 else []
        return known[np.minimum(np.arange(count), len(known) - 1)] if len(known) else np.uint64(0)

    def pack(cells, rows, base, skip):
        new = np.frombuffer(rows, np.uint64).reshape(-1, cells)
        changed = (new ^ base_cells(cells, len(new), base, skip)).view(np.uint8)
        return zstandard.compress(changed.T.tobytes(), 1)

    def unpack(cells, count, packed, base, skip):
        planes = np.frombuffer(zstandard.decompress(packed), np.uint8).reshape(8 * cells, count)
        return (planes.T.copy().view(np.uint64) ^ base_cells(cells, count, base, skip)).tobytes()

    row_deltas.pack_changes, row_deltas.unpack_changes = pack, unpack


def whole_windows():
    """A scout goes back to the proven front if any of its inputs has changed."""
    scouts._common_bytes = lambda one, other: 0


def no_newton():
    newton.Newton.wanted = lambda self, node, steps: None


def newton_twice():
    """The second ring is corrected too."""

    class Both:
        def __init__(self):
            self.both = newton.Newton(), newton.Newton()

        def follow(self, _):
            for one, cycle in zip(self.both, [*self.cycles, [], []], strict=False):
                one.follow(cycle)

        def wanted(self, node, steps):
            return self.both[0].wanted(node, steps) or self.both[1].wanted(node, steps)

        def note_response(self, *arguments):
            for one in self.both:
                one.note_response(*arguments)

        def improve(self, node, first, inputs):
            return self.both[1].improve(node, first, self.both[0].improve(node, first, inputs))

    def form_rings(self, cycles, form=turns.Turns._form_rings):
        self.newton.cycles = cycles
        form(self, cycles)

    turns.Newton, turns.Turns._form_rings = Both, form_rings


def stale_rows():
    """What a longer window left in the sheet stays there."""
    proof.Proof._drop_after = lambda self, node, step: (self._doubtful.add(node), self.note_rows(node))


def smooth_horizon():
    """The horizon moves at most 15% of a window a lap, and not with the proven front."""
    move = scouting.Scouting._move_horizon

    def slower(self):
        before, since_s = self._horizon, self._context.now_s - self._horizon_s
        move(self)
        if self._turns._lap_s:
            most = before + int(0.15 * self.window.steps * since_s / self._turns._lap_s)
            self._horizon, self._horizon_stale = min(self._horizon, max(most, self._front() + 64)), True

    scouting.Scouting._move_horizon = slower


def settled_only():
    """Groups outside the strongest ring run only as far as its guesses are right to three digits."""
    ask = scouting.Scouting._ask

    def shorter(self, copy, last):
        laps = self._turns.newton._laps
        if laps and self._turns._players[copy.node] not in self._turns._rings[0]:
            answer, guess, _ = laps._last
            wild = np.flatnonzero(np.abs(answer - guess) > 1e-3 * np.abs(answer))
            settled = laps._first_step + int(wild[0]) if len(wild) else last
            last = min(last, max(settled, self._front() + self.window.steps // 3))
        return max(copy.sent, self._proof.matched[copy.node]) < last and ask(self, copy, last)

    scouting.Scouting._ask = shorter


def short_others():
    """A window for each group: those in no ring run only 70% as far."""
    ask = scouting.Scouting._ask

    def shorter(self, copy, last):
        if self._turns._rings and self._turns._players[copy.node] in self._turns._others:
            last = min(last, copy.sent + 1 + self.window.steps * 7 // 10)
        return ask(self, copy, last)

    scouting.Scouting._ask = shorter


def correcting(correct, depth):
    """`correct` gets a group's last rounds, as (fresh, sent before) on the rows that they share."""
    inputs, histories = Sheet.inputs, defaultdict(list)

    def corrected(self, group, first, count, guessed=False):
        rows = inputs(self, group, first, count, guessed)
        if not guessed:
            return rows
        fresh, history = np.frombuffer(rows).reshape(count, -1), histories[group]
        result = fresh.copy()
        shared = min([count, *(begin + len(sent) - first for begin, _, sent in history)])
        if len(history) == depth and shared > 8:
            news = [rows[first - begin :][:shared] for begin, rows, _ in history[1:]] + [fresh[:shared]]
            sents = [sent[first - begin :][:shared] for begin, _, sent in history]
            loud = np.abs(news[-1] - sents[-1]) > NOISE * np.abs(news[-1])
            result[:shared] = np.where(loud, correct(news, sents), news[-1])
        histories[group] = [*history, (first, fresh, result)][-depth:]
        return result.tobytes()

    Sheet.inputs = corrected


def damping(news, sents):
    """From none at the proven front to a half at the window's end."""
    return news[-1] - np.linspace(0, 0.5, len(news[-1]))[:, None] * (news[-1] - sents[-1])


def anderson(news, sents):
    """Least squares over the last rounds, as in preCICE's IQN-ILS, with each row weighed by its residual."""
    news = np.array(news)
    residuals = news - np.array(sents)
    scales = np.abs(residuals).max(axis=0) + NOISE * np.abs(news[-1]) + 1e-300
    weighed = (residuals / scales).reshape(len(news), -1)
    weights = np.linalg.lstsq(np.diff(weighed, axis=0).T, weighed[-1], rcond=1e-3)[0]
    return news[-1] - np.tensordot(weights, np.diff(news, axis=0), 1)


OPTIONS = {
    "package": lambda: None,
    "all-at-once": all_at_once,
    "no-patience": no_patience,
    "in-step": in_step,
    "one-ring": one_ring,
    "work-12": work(12),
    "work-20": work(20),
    "work-40": work(40),
    "short-others": short_others,
    "settled-only": settled_only,
    "smooth-horizon": smooth_horizon,
    "hold": hold,
    "stale-rows": stale_rows,
    "wild-rows": lambda: setattr(bounds, "_WILD", np.inf),
    "no-newton": no_newton,
    "newton-twice": newton_twice,
    "damping": lambda: (no_newton(), correcting(damping, 1)),
    "anderson": lambda: (no_newton(), correcting(anderson, 4)),
    "whole-windows": whole_windows,
    "xor": xor,
    "whole-rows": whole_rows,
}


def measure(job):
    option, (name, run, cells, steps), seed, arguments = job
    OPTIONS[option]()  # each job has a process to itself
    example = make(name, run + 1, steps, seed)
    pack = example.scenarios[run].units["pack"]
    pack.model = cells or pack.model
    file = arguments[0] / f"{os.getpid()}.toml"
    file.write_text(example.scenarios[run].text(steps))
    outcome = Bench(*arguments).measure(example, file)
    return (
        f"{outcome.steps_per_s:.0f} ({outcome.work:.0f}; {outcome.asks:.2f}; {outcome.size_bytes / 1e3:.1f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("options", nargs="*", default=list(OPTIONS), help=", ".join(OPTIONS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int)
    given = parser.parse_args()
    print("| |", " | ".join(f"{name}-{run} {cells}" for name, run, cells, _ in CASES), "|")
    with (
        prepared(make("night", 40, 1, given.seed)) as arguments,
        multiprocessing.Pool(given.jobs, maxtasksperchild=1) as pool,
    ):
        jobs = [(option, case, given.seed, arguments) for option in given.options for case in CASES]
        cells = pool.imap(measure, jobs)
        for option in given.options:
            print(f"| {option} |", " | ".join(next(cells) for _ in CASES), "|", flush=True)


if __name__ == "__main__":
    main()
