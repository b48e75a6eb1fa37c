# 280: a line break in any socket's name crashed the chaos's search for listeners

**How it showed.** Twenty tests failed at once with an IndexError, on a short line in `/proc/net/unix`. That line was gone before we looked; a name with a line break gives the same error. Found by the test suite.

**Cause.** `/proc/net/unix` prints names as they are, so the rest of one was taken for a row.

**Fix.** Only lines that begin like a row count.

**Cost.** None.

**Test.** `test_a_socket_whose_name_has_a_line_break_is_found_too` in `tests/promises/test_models_stay_home.py`.
