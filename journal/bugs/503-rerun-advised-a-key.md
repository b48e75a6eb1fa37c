# 503: An unanswered `rerun` advised a key that it cannot take

**How it showed.** With its broker paused, `rerun` said to try again with a key, and has no `--key`. Found by a tester (a model) of the clients.

**Cause.** It passed on the advice of `submit`.

**Fix.** It says to look at `convoy batches` first.

**Cost.** A rerun still has no retry that is safe by itself. A key would not give one: a rerun states how far its originals had got, which can change
between two tries.

**Test.** In `tests/client/api/test_commands_on_nights.py`, by this bug's number.
