# 4045: A build that cannot step replaced one that can (fixed)

**Found** by a tester of suppliers' hosts.

**How it showed.** A supplier copied in an FMU that fails its first step. It became the current build, and every new run with it failed or stalled.

**Cause.** A model may need parameters to step at all, so a failed probe kept no build off offer.

**Fix.** A new build that completes no step, where the current one does, is treated like any file that cannot be used. The old build stays, runs say that it is not current, and `host status` says why.
The file is probed again from time to time, in case only a licence server was away. Its owner can insist, by taking the file away for a few seconds. A first build is offered as before.

**Cost.** That step, once, for a sound build that newly needs a parameter. A host that starts after an upgrade has no probe of the old build, and takes the new one.

**Test.** `test_a_run_says_if_its_build_is_outdated_pinned_or_dead`.
