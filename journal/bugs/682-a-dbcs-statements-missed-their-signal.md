# 682. A DBC's statements missed their signal

**How it showed.** `SNA` was fed as 655.35 m/s, or a float's bits as an integer, if the statement came before its message, after a comment with no semicolon,
or beside a second message of the same id. In a UTF-8 file, `ungültig` was fed as a gear. Found by a tester (a model) of the clients.

**Cause.** canmatrix gives a statement to the last message of its id that it has read so far, reads on to the next `";` in a comment, and assumes Latin-1.

**Fix.** `dbc_text` moves each `VAL_`, `SIG_VALTYPE_` and `SG_MUL_VAL_` right under its signal's line, ends a comment that lacks its semicolon, and decodes
the text as a CSV file's is. That also closes what was left of 507.

**Cost.** A signal is refused if two messages of one id define it and a statement is about it, even if they are alike. In 225 public databases with 39,933 signals
(opendbc, cantools, canmatrix, CSS Electronics) none is, and nothing changes but the letters beyond ASCII. Tidying all of them takes 0.9 s.

**Not taken.** Leaving out or refusing unnamed values beyond a signal's range, outside J1939. Nothing says that such a code is no value, and a database's
range may be stale or nominal. The manual now says that they are fed.

**Test.** In `tests/scenario/read/tables/test_bus_frames.py`, by this bug's number.
