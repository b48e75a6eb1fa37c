# 123: the changelog said that scouts read only the outputs that are used

**How it showed.** By reading. Found by the directed tests of 0.4.0.

**Cause.** That change was undone before the release, and its line stayed.

**Fix.** The clause is deleted.

**Cost.** None.

**Test.** `tests/promises/test_unread_outputs.py` shows that scouts read every output.
