"""Which platforms may stand in for each other.

A platform is MACHINE/LINKED[/LOADED]/ROWS, and may stop short of any digest: releases before 0.5.0 and the
reference name only the machine, and a probe that failed shows no rows.
"""


def agree(one: str, other: str) -> bool:
    """Whether they are alike as far as both go."""
    return one == other or one.startswith(f"{other}/") or other.startswith(f"{one}/")
