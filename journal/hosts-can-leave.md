# Hosts can leave

**The problem.** Nine hosts had been drained and stopped. After the brokers rebooted, they waited for most known hosts to vouch for their data, and served no customer, while `/health` said `up`.
Only an operator's revocation took a host off the list. Hosts on Kubernetes or Slurm would do the same within a day.

**The rule.** One entry of the directory, `HostLeft`, drops a host's statement and frees its name. `convoy host leave` asks for it. The directory's master proposes it for a host from an
invitation with `--lapse`, once it has counted that long without any broker hearing it. Such a host is left out of every wait: for receipts after a reboot, for closings after a loss, and for all of a supplier's hosts in placement.

| Option | Why not |
| --- | --- |
| A revocation for each | It voids the invitation and the host's snapshots. Every broker and host keeps the list for ever, and looks through it at each handshake. |
| Barring a lapsed key | A cut of ten minutes would strand a whole pool, on silence and one clock. As it is, a host that dials again is a member again, so a wrong lapse costs nothing. `leave` deletes the key instead. |
| Lifting what the host had closed | [Only an owner's act opens](closing-is-a-record.md), and a pod's end is none. `leave` names the models, and `reopen` on any host lifts them. |
| Draining and stopping within `leave` | A service manager would start the agent again. |

**What it costs.** Short-lived hosts may take a closing with them. So after an accepted loss, a supplier that was ever invited for them [must reopen](bugs/1281-a-loss-with-no-lasting-host.md).
When a supplier's last host goes, its models are forgotten, as nothing would tell which of them are still held. Each short-lived host leaves a few hundred bytes in the directory for good.
