"""Stepping, scouting and placement of runs. No I/O and no clock. `run` leads one run, and `saver` saves it.

`dataflow` feeds each group once its inputs are exact. While a loop does nothing else, `lockstep` lends it to
native code, whose rows arrive at the broker's `switchboard` and whose frames may wait for their `slack`.

Its folders:

    exact      The marks, rows, proof, digests and outcome. It knows no host, copy or clock.
    copies     Makes, feeds and replaces a group's copies, and decides whom to blame.
    scouts     Guesses and windows. It can only offer trials to the proof.
    within     Runs the rounds of a loop that is coupled within a band.
    placement  Hosts, admission, seats and moves.
    starting   A run's way to row 0.
"""
