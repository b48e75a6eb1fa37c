# 2281: `convoy deploy` overwrites an edited `host.toml` (K42)

**Who found it.** A review of 7361b0ec, by reading. A test confirmed it, also for `broker.toml`, profiles and systemd units.

**Cause.** It wrote every file anew, and could not tell an edit from a change of the description.

**Fix.** It keeps the files' checksums in `written.json`, and refuses while one differs. A folder from an earlier release has no checksums. There, each file that changes is kept once, as `NAME.before-CHECKSUM`.
Refusing there too was rejected, as every deployment's first change would have been refused, edited or not.

**Cost.** One more file in the deployment's folder. A copy that is edited on its machine is still the operator's to protect, as `deploy` touches no machine.

**Test.** `test_writing_again_loses_no_edit`.
