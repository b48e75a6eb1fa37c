# 2940: A stand-in confirmed an error that it shared

**Who found it.** A tester (a model) of the fixes to stalls. It came with early second copies.

**How it showed.** A model was refused a licence in step 3,000, which another unit's early copy held, and said so in step 3,001. The run failed three times of three. 7361b0ec finished it.

**Cause.** The replay that must confirm an error was the group's early second copy, which had met the same refusal. A test showed just this when the trail was shortened. We took it for a quirk of its toy model, and gave it a fixture that hid it.

**Fix.** Unless the group is pure, its second copy is dropped, and a new copy replays from step 0. The fixture is off that test.

**Cost.** A model's true error takes a whole replay to confirm.

**Test.** `test_early_copies_give_up_their_licences_before_another_units_error_is_believed`.
