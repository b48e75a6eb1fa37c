# 713. `host check` as root took the vault from the agents

**How it showed.** The guide's steps, all as root, ended with `convoy host check`. Its test object was the first in the vault, so the supplier's folder there belonged to root.
No agent could then store a build or a snapshot, while each later check said that the vault works. After the supplier had replaced a file and emptied `data`, a run under way stalled for good.
Found by a tester (a model) of the operator's tools. 0.4.0 has it too.

**Cause.** The check judged the vault, the audit log and namespaces by its caller's rights, and made folders as its caller.

**Fix.** It refuses any user but the agent's, and says how to become that. The agent's user is the owner of its status file or, before it has run, of its credentials. If that is root, nothing can be closed to it.

A further tester (a model) found that `host drain` as root made a missing `data`, so that the agent could not start. That is refused too.

**Considered, and not built.** Becoming that user, which would keep a check as root working. A process that changes its user is undumpable, and keeps root's `HOME` and folder, so its probes would still not be the agent's.

**Cost.** A script that runs the check as root gets exit status 2. The changelog has the step.

**Test.** `test_check_makes_no_vault_that_the_agents_user_could_not_use` in `tests/host/commands/test_commands.py`.
