# 3062: A pause beyond a socket's timeout still cut a transfer (fixed)

**How it showed.** With timeouts of 2 s and a pause of 2.3 s, a transfer of 16 MiB came back short. Found by a tester of the fixes of 2800 to 2810.

**Cause.** The attempt at 2809 counted the pause against the timeout.

**Fix.** That attempt is taken out. A pause of any length now ends the copy that it has cut; [2809](2809-a-pause-cut-a-transfer-short.md) has the test.
