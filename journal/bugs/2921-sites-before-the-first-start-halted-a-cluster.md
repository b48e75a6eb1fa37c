# 2921: A deployment that gained sites before its first start halted (fixed)

**Found by** a review of the second fix of [760](760-a-rebuilt-site-founds-a-second-directory.md).

**How it showed.** `convoy deploy` was run, and run again with brokers in two more sites. At their very first start, the founders halted as if they had lost their data.

**Cause.** `deploy` set `has_run` from the description alone, which cannot say whether anything was started.

**Fix.** It also needs proof: a receipt among the credentials of a profile in the deployment's folder. Any answer of the brokers leaves one, and `founding.json` remembers it.
Asking the brokers was rejected, as `deploy` touches no machine, and the founders are down just when their site is rebuilt.

**Cost.** If no profile was ever used in that folder, the founders lack `has_run`, and `deploy` says so. The commands that it prints for the new sites use that profile, and the manual has `deploy` run again before a rebuild.

**Tests.** `test_a_deployment_that_gains_sites_before_its_first_start_serves`. The test of 760 had expected this very halt. It now runs the cluster before it rebuilds the founders.
