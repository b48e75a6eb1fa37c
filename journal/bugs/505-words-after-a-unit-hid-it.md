# 505: The words after a written-out unit hid it

**How it showed.** The title `Pedal in Prozent des Vollwegs` was passed over, so 30 % fed 30. Before the second fix of 375 it was refused.
`in Prozent-Werten` and `in km per hour` passed too. Found by a tester (a model) of the readers.

**Cause.** To let `en heures de pointe` pass, no unit counted before `de`, `des` or `du`, nor before a hyphen.

**Fix.** Both exceptions are gone. Only the hours of the peak, the night and the day are no unit. `per` joins two units as `pro` does.

**Cost.** A title such as `in Stunden-Takt` is refused until the time's heading has its unit.

**Test.** `test_words_after_a_written_out_unit_do_not_hide_it`, in `tests/scenario/read/tables/test_everyday_files.py`.
