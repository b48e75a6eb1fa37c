# 5004: this release and 0.7.0 took each other for the same

**Found by** reading the schema's diff, and by a tester of the upgrade.

**Seen.** A host of 0.7.0 was let in, and then dialled again for ever with "malformed frame". An old client dropped a figure's `max` in silence, so that `report` passed a run that broke it.

**Cause.** The work since 0.7.0 was meant to be a part of it. It changed messages in the middle, and wrote the schema anew, with the same version and protocol number.

**Fix.** It is 0.8.0, with protocol 9. **Cost:** all companies must upgrade together once more. Keeping both layouts would have meant keeping the old step path.

**Test.** `test_nothing_that_was_released_has_changed` has the number, and `test_identity.py` shows that other numbers are refused. `tests/releases` has two clusters that 0.7.0 wrote.
