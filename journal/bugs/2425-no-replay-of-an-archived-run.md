# 2425: `host replay` failed once its batch was archived, and missed runners' faults

**How it showed.** The broker answered "the run has been archived, and no archive has its initialisation". A batch is archived soon after its end.
Of a model that fails only in a runner, the replay said "No model failed". Found by a review of the documents of 7361b0ec (K18).

**Cause.** An archive lacked the exchange of initial values. A replay ran outside a runner ([the design](../replay-for-suppliers.md)).

**Fix.** An archive has a new part, `exchange`, with the log's own records. `ArchivedLog` gives those and the rows to the code that reads a log, so both give the same pages.
The part expires with the rows. No result rests on it, so its damage does not count when archives' versions of a run are weighed.

A `failed` entry of the audit log says whether its copy was `in_runner`. If so, and no model fails in the plain replay, the units run again in runners.
The plain replay stays first, as a debugger can follow it, and a model that logs may do what no runner allows.

**Cost.** One more question to a replica and one more member for each archived run, and one more file for a batch. The protocol gains `ReadExchange`.

**What cannot be had.** 7361b0ec dropped the exchange of what it archived. Such a replay is refused, and says why. Starting from other initial values would show a failure that never was.
Each unit has a runner of its own, so harm that one did to another's memory need not come again.

**Tests.** `tests/broker/archive/test_saved_inputs.py`, and `test_so_does_one_that_only_a_runner_shows`.
