# 507: Dropped lines of a DBC gave wrong inputs

**How it showed.** A `VAL_` over two lines was lost, so `SNA` fed 255. `SIG_VALTYPE_` with no colon fed a float's bits. The parser's complaints went to
stdout and spoilt `submit --json`. Found by a tester (a model) of the readers. The parser's source showed three more: the type 0 made a float of an
integer, a multiplexer's ranges were lost unless they had commas and one line, and the signals under an unreadable `BO_` joined the message before it.

**Cause.** canmatrix matches one line at a time against one spelling, and carries on if that fails.

**Fix.** `dbc_text` respells those four statements first. One that it cannot read either gets its signal refused, and an unreadable message has no signals.
The parser's `print` goes to the log.

**Cost.** One more pass over the text: 0.3 s in all for the 119 databases of opendbc. No signal of those is refused for a statement. Three gain names
of codes, and seven lose signals that lay in a wrong message or in none, mostly under a 29-bit id that lacks its mark. canmatrix is now a direct dependency; asammdf brought it already.

**Comments.** A comment's line that began `VAL_ 256 v` was respelled too, which cut off the comment's end and lost the real `VAL_` after it. Each comment
is now put on one line first. It cannot be dropped, since it may name its signal's unit. In a comment with unescaped quotes, whose
end cannot be told, such a line loses no statement since bug 682, but gets the signal that it names refused.

**Rejected.** Capturing stdout to learn what was dropped: most of these print nothing, and it would take stdout from a program's other threads.
Refusing the whole database would refuse sound signals for a stale line about another.

**Test.** In `tests/scenario/read/tables/test_bus_frames.py`, by this bug's number.
