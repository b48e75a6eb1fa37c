# 2425: `host replay` fails once its batch is archived (open)

**How it shows.** The broker answers "the run has been archived, and no archive has its initialisation". A batch is archived soon after its end. Found by a review of the documents of 7361b0ec (K18).

**Cause.** An archive lacks the exchange of initial values. A replay also runs outside a runner, so it misses a fault that only a runner shows ([the design](../replay-for-suppliers.md)). That was not tried.

**No fix was tried.** Archives would need a new part, and the inputs would be gathered from their rows.

**Test, expected to fail.** `test_a_host_gets_the_inputs_of_an_ended_run`, whose other case passes.
