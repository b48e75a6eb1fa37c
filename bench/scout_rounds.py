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
from scout_world import Bench, prepared

from convoy.examples.write import make
from convoy.master import rings, scouting, turns, window
from convoy.master.sheet import Sheet
from convoy.wire import changes

CASES = [("driver", 0, 5000), ("thermal", 0, 20_000), ("night", 0, 5000), ("night", 4, 5000)]
NOISE = 1e-12  # a relative change below this is rounding, and is passed on as it is


def all_at_once():
    rings._STRONG = 99


def no_patience():
    all_at_once()
    turns._PATIENCE = 0


def in_step():
    all_at_once()

    def offer(self, now_s, gap_s, go):
        if not any(seat.away for seat in self._seats.values()):
            for node in self._seats:
                go(node)

    turns.Turns.offer = offer


def one_ring():
    rings._NOTABLE = 99


def work(scout_steps):
    return lambda: setattr(window, "_RING_WORK", scout_steps)


def hold():
    inputs = Sheet.inputs
    Sheet.inputs = lambda self, group, first, count, guessed=False: inputs(self, group, first, count)


def whole_rows():
    changes.pack_changes = lambda cells, rows, base, skip: rows
    changes.unpack_changes = lambda cells, count, packed, base, skip: packed


def short_others():
    """A window for each group: those in no ring run only 70% as far."""
    ask = scouting.Scouting._ask

    def shorter(self, copy, last):
        if self._turns._rings and self._turns._seats[copy.node] in self._turns._others:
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
    "work-40": work(40),
    "short-others": short_others,
    "hold": hold,
    "damping": lambda: correcting(damping, 1),
    "anderson": lambda: correcting(anderson, 4),
    "whole-rows": whole_rows,
}


def measure(job):
    option, (name, run, steps), seed, arguments = job
    OPTIONS[option]()  # each job has a process to itself
    example = make(name, run + 1, steps, seed)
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
    print("| |", " | ".join(f"{name}-{run}" for name, run, _ in CASES), "|")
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
