"""Which platforms may stand in for each other.

A platform is MACHINE/LINKED[/LOADED]@OUTPUTS:ROWS, and may stop short of any digest: releases before 0.5.0
and the reference name only the machine, and a probe that failed shows no rows. ROWS digests only the
published outputs, and OUTPUTS their names.
"""


def with_rows(platform: str, outputs: str, rows: str) -> str:
    return f"{platform}@{outputs}:{rows}"


def has_rows(platform: str) -> bool:
    return "@" in platform


def agree(one: str, other: str) -> bool:
    """Whether they are alike as far as both go. Rows of different outputs tell nothing."""
    (one, _, seen), (other, _, other_seen) = one.partition("@"), other.partition("@")
    if seen and other_seen:
        return one == other and (seen == other_seen or seen.partition(":")[0] != other_seen.partition(":")[0])
    return one == other or one.startswith(f"{other}/") or other.startswith(f"{one}/")


def dispute(one: str, other: str) -> bool:
    """Whether only their probes' rows tell them apart. Then a host may have computed wrongly."""
    return one.partition("@")[0] == other.partition("@")[0] and not agree(one, other)
