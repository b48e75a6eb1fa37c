# 820: a model missed its server, and its run finished with other rows

**Fixed before 0.6.0.** [Namespaces](../own-namespaces.md) brought it in.

**How it showed.** A model that goes on without its licence server gave 0 in place of 2, on a fleet and in the reference. That happened if only some parameters made it call,
if `forward` named a wrong port, and in `reference` whenever `--forward` was left out.

**Cause.** Only a probe read its network's counters, and any `forward` excused what it found.

**Fix.** A worker reads them before it gives out each slice of rows, and so does the reference. Only `network` excuses a miss.
Reading both tables took 36 µs on 32 cores, which is why it is not done in each step: a unit in a process of its own takes 30 µs for that.

**What it costs.** A model that calls its own solver in vain, and reaches it only in a later step, needs `network = "own"`. The fix of [821](821-a-miss-that-counters-hide.md) has since replaced the counters.

**Test.** `test_a_run_and_the_reference_fail_if_a_model_misses_a_server_that_no_probe_called` in `tests/host/sandbox/test_fixed_ports.py`.
