# 5600: A plain parameter or event changed its unit with the model

**Found** by looking for the mistake of [5224](5224-another-model-behind-a-factor.md) elsewhere.

**How it showed.** The base sets `most = 5` for a model that counts in kW. A variant's model counts in W, and got 5 W. So did an event's `set` or `add`.

**Cause.** Nothing compared the units of the two models' parameters, not even in one batch.

**Fix.** That of 5224.

**Test.** `test_a_plain_number_stays_with_its_models_unit`.
