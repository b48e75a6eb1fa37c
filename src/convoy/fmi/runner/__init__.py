"""The runner: a small process with no Python in it, in which a contained group lives.

`process` starts one and talks to it, `guard` holds it to calls that leave all its state in its memory and
its folder, and `image` saves and restores those two. It needs x86-64.
"""
