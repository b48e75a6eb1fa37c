# 5336: A host counts memory from the probe alone (open)

**Found** by a tester of the system's limits.

**How it shows.** A parameter makes a model take 150 MB for its default's 1. A host that offers 500 MB took eight such runs, with 2,435 MB.

**Cause.** A place costs what the probe took, whatever its worker is seen to take.

**Fix.** None yet. It should cost the larger of the two.

**Test.** `test_a_host_takes_no_second_run_while_the_first_fills_its_memory`, which is expected to fail.
