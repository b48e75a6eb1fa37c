# A name stood for a colleague's run

**How it showed.** `results night` wrote a colleague's trial of that name, with exit status 0 and no word of whose it
was.
Found by the directed tests of 0.4.0.

**Cause.** A name fell back on anyone's run if the asker had none.

**Fix.** It stands only for the asker's own. Otherwise the refusal gives the submitter and the id. A name that its batch
repeats is refused likewise.

**Cost.** Viewers and operators, who submit nothing, must give ids.
Runs of 0.3.0 and earlier have no recorded submitter, and still answer to their names for anyone who has no other.

**Test.** `test_a_name_never_stands_for_a_colleagues_run_or_for_one_of_two` in
`tests/client/api/test_commands_on_nights.py`.
