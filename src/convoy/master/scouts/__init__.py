"""Guesses and windows. All that they can do to a run is to offer trials to its proof.

Start at `scouting`, which runs one loop's rounds. In each, a `member` sends its group's scout a `window` of
guessed inputs, and takes the answer. The next guesses come from the native solver, or from an earlier run's
rows (`precedent`).

The rest decides only how much to scout: `account` and `tries` whether it pays at all, and `cadence`, `thrift`
and `tuning` how to spend less or gain more. `diagnosis` tells the user what holds a loop back.
"""
