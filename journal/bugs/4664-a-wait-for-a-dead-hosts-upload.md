# 4664: a new copy waited a minute for a dead host's upload

**Seen.** On a fleet under faults, a host was killed just after it had kept a state. Two runs' new second copies stood `starting` for 55 s.

**Cause.** A mark in the vault announces an upload, and a host that needs the state waits up to a minute for it. The master waived that only if the keeper was out of reach just then, and not if it had restarted or died later.

**Rule.** The keeper renews its mark every 2 s until the upload has ended. Nobody waits for a mark that has stood still for 6 s.
Having the master watch the keeper was the other way, but a branch's master cannot tell a restart from a new link.

**Test.** `test_it_waits_only_while_the_uploading_host_lives`.
