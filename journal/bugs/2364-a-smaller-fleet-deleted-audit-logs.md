# 2364: `fleet up` with fewer hosts deleted their audit logs

**How it showed.** None of a former host's six entries was left. Found by a tester (a model) of the fix of 2282.

**Cause.** That fix moved the log into `credentials`, which a fleet removed whole.

**Fix.** It removes only that folder's files. That costs nothing.
CI then found that such a host could not return, as a fleet knew it by the missing folder. It now looks for the certificate.

**Test.** `test_a_smaller_fleet_keeps_its_former_hosts_log`.
