# 501: `compare` took an empty id for the last batch

**How it showed.** After a refused submission, `convoy compare previous "$batch" --exit-code` compared the two nights before, and exited with 0.
Found by a tester (a model) of the clients.

**Cause.** The default was chosen for any false value.

**Fix.** It is chosen only if the argument is missing, so an empty one is refused as by the other commands.

**Cost.** None.

**Test.** In `tests/client/api/test_commands_on_nights.py`, by this bug's number.
