# One bad entry of the models' folder stopped the agent, or hid every model

**How it showed.** Found by the directed tests of 0.4.0. A file named in Latin-1 killed every agent that shared the folder. A link to
itself left a restarted host with no models.

**Cause.** The name held a surrogate, which no message can carry. An error in looking at one entry ended the whole scan.

**Fix.** The scan escapes such a name, and the file is reported. An entry that cannot be looked at passes for a changed file, so
preparing it reports the error, and a version that is on offer stays so. Taking it for absent would withdraw a model on a passing error.

**Cost.** None.

**Test.** `test_a_bad_entry_of_the_folder_is_named` in `tests/host/models/test_unfit_models.py`.
