"""Seeded simulators: the real protocol code on a fake clock, network and disk, checked by separate code.

This package simulates the log. Each folder is a further simulator, and takes `--seeds` too. `--first` reaches
the further kinds of story that its `test_seeds.py` lists. `make test` runs a few hundred seeds, and requires
that the bugs which `plants` puts in are caught.

In `system`, a seed draws a cluster, toy models, and faults of nodes, messages, disks and models. Every unit's
inputs and every saved row must be lockstep's. Each link, disk, model and turn of a story draws from its own
random stream, so a change in one moves no draw of another.

FMUs, the native loop, scouts' processes, TLS, SQLite, the vault's storage and asyncio are stand-ins, and CPU
time is made up.
"""
