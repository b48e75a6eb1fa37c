# 4901: A crowded host's death pauses its runs for over 10 s (open)

**Found** by `python -m bench crowded`.

**How it shows.** One of two saturated one-core hosts dies with 300 instances. The last of their runs save again after 11 to 13 s, and the aim is 10.

**Cause.** After 4 s of silence, the heir's one core has about 8 s of work, half of it replay. See [where the seconds go](../crowded-death.md#where-the-seconds-go).

**Fix.** In part. Images are restored a few at a time and before other work, and a new second copy hurries exactly until it adds a row.

**Cost.** The heir's copies of the same account take no turns meanwhile, so their runs compute nothing for about 4 s more.

**Test.** `tests/host/snapshots/test_restores.py`, and those that name this bug in `test_turns.py` and `test_heirs.py`. The pause itself has only the benchmark.
