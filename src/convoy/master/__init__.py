"""Stepping, scouting and placement of runs. No I/O and no clock. `run` leads one run, and `saver` saves it.

Its folders:

    exact      The marks, rows, proof, digests and outcome. It knows no host, copy or clock.
    copies     Makes, feeds and replaces a group's copies, and decides whom to blame.
    scouts     Guesses and windows. It can only offer trials to the proof.
    placement  Hosts, admission, seats and moves.
    starting   A run's way to row 0.
"""
