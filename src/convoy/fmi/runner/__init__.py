"""The runner: a small process with no Python in it, in which a contained group lives.

`process` starts one and talks to it, `guard` holds it to calls that leave all its state in its memory and
its folder, and `image` saves and restores those two. It needs x86-64.

A runner also keeps its host from its models. `clock.c` gives them clocks that depend only on the run, and
`faults` traps the instructions that would pass that by. `purity` tells whether anything else has reached
them, and `continuity` ends a restored one that asks what its new host would answer differently.
"""
