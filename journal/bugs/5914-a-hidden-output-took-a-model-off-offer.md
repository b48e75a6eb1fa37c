# 5914: A hidden output took a sound model off offer (fixed)

Found by a tester of the fixes of 4025, 661, 5059 and 5332. The second and third of those brought it, and no release had it.

**How it showed.** A model with an unpublished output of its licence's days left was refused for following the date.

**Cause.** The probe compared whole rows.

**Fix.** It names the outputs that follow the date or the leaps, and the model is refused only while one of them is published.

**Tests.** `test_it_names_the_outputs_that_follow_the_clock` and `test_an_open_model_that_follows_the_date_is_refused_until_its_owner_says_so`.
