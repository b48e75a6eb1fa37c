# 428. Sound runs were refused while a restarted host probed its models

**How it showed.** A supplier's only host came back with an empty disk. Until its probe ended, a batch was refused as one that "could never start",
though it was accepted while the host was down. Found by a tester (a model) of the core.

**Cause.** A connected host's offer was taken for all that it would ever have.

**Fix.** A host that has yet to prepare one of the run's models (see [427](427-a-returning-host-made-an-old-build-current.md)) counts as one that is away.

**Cost.** While a host has a broken file of a model, a run of that model that fits on no host is queued, with the reason, and not refused.

**Test.** `test_a_run_is_accepted_while_its_only_host_probes_the_model_again` in `tests/host/links/test_returning_fleet.py`.
