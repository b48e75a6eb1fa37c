# 97: a worker that kept dying was restarted for ever

**How it showed.** Found by the directed tests of 0.4.0. A model was killed as it started, or a thread of it aborted between two calls, or it closed its worker's
descriptors in a step. The run showed `running` for good, with no reason.

**Cause.** The opening and the crew each counted some causes of a loss, and nobody counted the rest.

**Fix.** Both use the table in `copies/table.py` and the counts in `copies/losses.py`. Crashes and kills in one place fail the run, before
row 0 too. A worker that is killed between calls, having taken a step whose row never came, counts like a crash there. Six losses of any
other kind with no progress stall the run, with the host and its reference.

**What failed.** At first any crash between calls at step 0 counted against the model. The simulator's seed 13 then failed a sound run on a
host whose workers die before they load anything. Such a loss is now the host's.

**Cost.** After six such losses a group is tried only every 5 s.

**Test.** `tests/master/test_opening.py` and `test_opening_fleet.py`.
