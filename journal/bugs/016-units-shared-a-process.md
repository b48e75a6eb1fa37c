# 16: units in one worker shared state

**How it showed.** Two units that ignore their inputs gave other rows once they were wired into a loop: through `rand()` in a brought library,
`RTLD_GLOBAL`, `chdir`, `setenv`, `strtok`, `numpy.random`, or a library whose name is put together. Found by the directed tests of 0.4.0.

**Cause.** A supplier's units in a loop shared a process, and Convoy gave each its own copy of one shared thing after another. That list has no end.

**Fix.** It is turned round: `fmi/sharing.py` lists the imports that are harmless, and any other gets each unit a process. `fmi/apart.py` forks those,
for workers and the reference, and `fmi/ensemble.py` passes a group's signals between them. `errno` is now each unit's own, as the floating-point flags
are. Libraries are no longer renamed or given loader namespaces, which had also kept a second unit of six public FMUs from finding libm.

**Cost.** About 30 µs for each step of such a unit, if it shares a group or runs in the reference: see [the options](../confinement.md). A run that
0.4.0 began with such a group keeps its plan, but recovers by replay and has no scouts for it. If its saved rows were affected, the replay differs and it fails.

**System calls without libc.** The scan also looks for the bytes of `syscall`, `int 0x80` or `svc 0` in executable sections. It decodes no
instructions, so it cannot lose its place, but raises false alarms: two example models had `0f 05 00 00` as an address. Bytes that are followed by
`00 00` or `ff ff` are therefore passed over. Other false alarms, likelier in a large library, cost a process for each unit.

**What remains.** A snapshot does not hold `errno`.

**Tests.** `tests/fmi/sandbox/test_sharing.py`, `tests/host/sandbox/test_own_processes.py`.
