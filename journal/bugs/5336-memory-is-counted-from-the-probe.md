# 5336: A host counted memory from the probe alone (fixed)

**Found** by a tester of the system's limits.

**How it showed.** A parameter makes a model take 150 MB for its default's 1. A host that offers 500 MB took eight such runs, with 2,435 MB.

**Cause.** A place costs what the probe took, whatever its worker is seen to take.

**Fix.** A worker names the processes that hold its models. The agent reads their private memory once they have initialised, and every 5 s. The most that it has seen counts, if that is above the estimate.
A place that has not been measured is taken to be like the last of the same builds, so that a batch does not rush in when one run ends. The first of its builds costs only its estimate, or one large run would keep small ones out for good.

Only new runs wait for the excess. A second copy or a recovery that did could wait for its own run.

**Cost.** One read of `/proc` for each process. Runs that start together on a host that has never measured their builds can still overshoot once, and a model's programs are not counted.

**Tests.** `test_a_place_costs_what_its_copy_was_seen_to_take` and `test_a_host_takes_no_second_run_while_the_first_fills_its_memory`.
