# 842. An accepted loss opened a closed build (open in part)

**How it showed.** On a fleet, by a tester of [closings](../closing-is-a-record.md). One host closed a model, the file was replaced, and the model was opened. The brokers then went back to older backups.
If that host was down, or its `data` had been emptied, a customer ran the old build on the other host, which had known it to be closed. 0.5.0 refused that run after the emptying.

**Cause.** Only the directory and the closing host stored the closing.

**Fixed in part.** A host stores the closings that it hears for a replaced build, and does not offer the build while the directory lacks one. It tells nobody of them, so an old disk still closes nothing for others.
The cost is that a reopened build returns only on the hosts that get its file back.

**Left.** A host that never heard of the closing, or still has the build as its file, follows the restored directory. So it does for a model's own closings, from its next start or the supplier's next change.

**Left to try.** Keeping closings beside the brokers' credentials, as revocations are. Openings would have to be kept there too.

**Test.** `test_a_host_offers_no_build_whose_closing_the_directory_has_lost` in `tests/host/models/test_closed_builds.py` is expected to fail with the file kept.
