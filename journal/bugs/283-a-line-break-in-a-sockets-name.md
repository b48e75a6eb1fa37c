# 283: a line break in any socket's name crashed the chaos's search for listeners

**How it showed.** Twenty tests failed at once with an IndexError, on a short line in `/proc/net/unix`. Found by the test suite, and by a tester (a model) too.

**Cause.** The lock on a model's port ([241](241-fixed-ports.md)) was an abstract socket named by the raw bytes of a hash, which may hold a line break.
`/proc/net/unix` prints names as they are, so the rest of one was taken for a row. Other tools that read that file break alike.

**Fix.** The lock is named in hexadecimal. And only lines that begin like a row count.

**Cost.** None.

**Tests.** `test_a_socket_whose_name_has_a_line_break_is_found_too` in `tests/promises/test_models_stay_home.py`, and `test_a_locks_name_is_plain_text` in `tests/host/sandbox/test_fixed_ports.py`.
