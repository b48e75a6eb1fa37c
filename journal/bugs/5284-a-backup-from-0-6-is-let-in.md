# 5284: A backup from 0.6.0, started elsewhere, takes the real broker's place

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** While the real broker restarted, the copy was listed as `up`, and made the majority for a deletion.

**Cause.** A broker knows a copy by the note of its home, which 0.6.0 did not write. Without one, a copy looks like the real broker at its first start after the upgrade.

**Fix.** None yet. The peers would have to record that a name has run with a note, and then hold back one that comes without until they have dialled it.

**Test.** `test_a_store_from_before_the_notes_is_a_copy_on_another_machine` is expected to fail.
