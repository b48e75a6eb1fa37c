# 496: A key from before the upgrade was told to submit again

**How it showed.** A nightly job that repeated its `--key` across the upgrade read "this key was used for other scenarios; choose a new key".
The scenarios were the same, so that advice would run the night twice. Found by reading the changelog, and confirmed on the stored releases.

**Cause.** A batch keeps a hash of its scenarios as they were sent, and 0.5.0 sends more fields.

**Fix.** For such a batch, the refusal says that the key is from before the upgrade, names the command that shows its batch, and says that a
new key makes another.

**Rejected.** Giving the batch back unchecked: changed scenarios would get the old ones' results. The old hash cannot be computed again, as the
same files may now be read differently.

**Cost.** None.

**Test.** In `tests/releases/test_stored.py`, by this bug's number, for each stored release.
