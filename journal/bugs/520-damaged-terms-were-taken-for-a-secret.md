# 520. The chaos took a build's damaged terms for a secret

**How it showed.** A record of `production`, seed 52001, broke "brokers hold no secrets" for an object under `models-in-use`. Found by running the chaos.

**Cause.** That object holds a build's terms, which hosts tell the brokers too, and the search skips it. A fault had overwritten its end with zeros, so the search no longer knew it, and looked for its terms on the brokers' disks.

**Fix.** Terms that were seen in a sound object stay public, as its certificate does. All else in the damaged object is still looked for.

**Test.** `test_terms_are_no_secret_once_a_fault_has_damaged_their_object` in `tests/promises/test_models_stay_home.py`.
