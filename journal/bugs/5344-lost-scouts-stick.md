# 5344: One odd run takes scouts from later ones (open)

**Found** by a tester of the clients.

**How it shows.** A model keeps a thread only if a parameter says so. After one such run, an ordinary one took 33 s for 0.8, and its status blamed another supplier.

**Cause.** The host records the loss for the build, on its disk, and offers it without scouts from then on. The resolver then expects none in the loop, and joins the other supplier's units in one group with a process for each, which can have none.

**Fix.** None yet. One run's loss should not decide how later runs are grouped.

**Test.** `test_one_odd_run_costs_no_other_its_scouts`, which is expected to fail.
