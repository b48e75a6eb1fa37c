# Closing is a record

## The problem

Up to 0.5.0 a closing existed only as part of [one host's newest statement](policy-across-hosts.md). Whatever a host stopped saying was open. So a host had to remember its deleted builds,
take its own words back from brokers after losing its disk, and judge whether those lagged. A revoked host had to bequeath them. Bugs 76, 173, 175, 182, 252, 421, 541, 545, 547 and 641 each added a rule,
and three of them stayed open. The other way round, a dead host kept a model closed until an operator revoked it: the supplier could do nothing, and the operator could open what the supplier had closed.

## The design

The directory keeps *closings*: terms for a model or a build, with the host that set them (`broker/directory/closings.py`). A statement can add one. Leaving one unsaid does nothing.

| Question | Rule |
| --- | --- |
| What closes? | Terms that the directory has not had from that host. A statement says under which revision the host saw each saved. So an old disk repeats nothing, and a restored directory takes them again. |
| What opens? | An edit names the terms that left the file, and lifts those of that host. `convoy host reopen` lifts all that is stricter than one host's file. |
| What of a late or repeated act? | It carries the revision or position that it knew, and lifts no later closing. |
| What does a replaced build keep? | Its model's closings, copied by the directory before it applies that statement's openings. |
| What may be forgotten? | Only what no host, up or down, has. A build from the vault that has no closing, and is no host's file, is not served, so forgetting does not open it. |
| What of a host whose limit was lifted? | Its file still binds it. It stops offering the model, as a refusal would fail the runs that were placed on it. |

The directory can only narrow. A host still applies its own file, and its own last terms for each build on its shelf.

## Options

None was a matter of speed. They were compared on paper, by the faults that each survives.

| Option | Fails when |
| --- | --- |
| One policy for each model; the last statement wins | Any host with an old file starts. |
| Only a command opens | Every added customer needs an edit on each host and a command, and 0.5.0's scripts stop working. |
| Only an edit that a running agent sees opens | Stop, edit and start is ordinary, and containers know no other way. |
| An edit is a difference from one remembered copy | `host.toml` is restored with one folder and not the other. So there are two copies, in `data` and `credentials`, and both must agree. |
| An edit lifts the same terms on all hosts | During a rolling edit, the first host gets all the runs. |
| A file that is put back reopens its build, as in 0.5.0 | A restored folder or a `touch` looks the same. |
| Keep a tombstone for each lifted closing | They never end, and closing again on the same terms is mistaken for a repeat. |

## After an accepted loss

A restored directory lacks the newer closings (bug 842). So when a generation begins, every model and build is on hold until `reopen` names it. Hosts do not offer it, and pause its copies, so its runs wait and do not fail.
A subject that the directory learns of later is held too, [if it may be older than the loss](bugs/2224-a-loss-opened-a-model-newer-than-the-backup.md). A hold can [end without a ready file](bugs/2227-reopen-all-did-not-end-the-hold.md).

| Option | Verdict |
| --- | --- |
| Keep closings beside the brokers' credentials | It fails when whole machines are restored, and needs the openings too. |
| Close everything at every accepted loss | Chosen at last, as a hold. It is the only rule that needs no witness. Each accepted loss stops a supplier's runs until it has run a command. |
| Wait only for the hosts' own statements | A host whose `data` was emptied has forgotten its replaced builds. |
| Wait, as a closing that admits nobody | A queued run fails if its host refuses it, so the wait itself would fail runs. Hosts offer nothing instead. |
| Hosts remember, and all are waited for | Chosen first: with all hosts up it took a second and no command. But nobody can list the hosts of a lost time: see [1281](bugs/1281-a-loss-with-no-lasting-host.md) and [1601](bugs/1601-a-loss-opens-what-an-unknown-host-closed.md). |

The rig's suppliers now reopen after each override. One record each of `write-off` (seed 173000) and `two-disks` (173001), made by the change's author at a load of 0.2, broke no rule in 764,647 rows.

A hold was preferred to a closing that admits nobody: after `reopen` of one model, that would have failed the queued runs of all the others.

## The upgrade

The directory's log is read from its start, so no file is converted (`early_closings.py`). An old statement lifts what it lifted then, but builds that it only stopped naming stay closed.
For releases before 0.5.0 the log still has what each build published, which is what [bug 175](bugs/175-upgrade-opened-a-closed-build.md) had thought lost. A host that has just been upgraded remembers no statement, so it reports no edit.

## What failed

`sim.closings` mixes edits, replacements and `reopen` with hosts that are cut off, emptied, restored and revoked, and brokers that die. It requires that the closings follow from the acts alone.

- A restored host that first heard a lagging broker, and then a current one, doubted all that it had seen saved, and closed a model again. That was 1 seed in 200. It now doubts only what was confirmed since it started.
- `reopen` at first lifted every other host's closing, equal ones too. A trace showed that the next rolling edit would then take all unedited hosts off the model.
- Found by reading, and not by 30 seeds: `data` from a closed time closed a build that had been opened and replaced since. A replaced file's terms now count as saved if its model's were.
- Also by reading: the loop that follows `host.toml` waited for the `data` disk, so a hung disk would have held up a closing.
- A tester's fleets found three things that 0.5.0 did better: [a takeover in a roll-out](bugs/840-a-new-build-could-not-be-taken-over.md), [a file copied with an edit](bugs/841-a-file-copied-with-an-edit-stayed-closed.md) and [an accepted loss](bugs/842-an-accepted-loss-opened-a-closed-build.md). The story has no vault, files or overrides.
- The story was wrong twice: its hosts stored their memory only while linked, and a revoked one could still speak.

## Cost

- Retiring the only host that had a limit, or rolling back to a build that was closed, takes one `reopen`.
- A build that any host gives up while its model is closed stays closed, even if that host only came back late. Its runs stall until the file is put back and reopened. The directory cannot tell that from a deliberate withdrawal.
- An old `host.toml` that is put back alone is an edit. An edit that is made together with a restore of `data` or `credentials` is not, and if it returns to the restored terms it closes only that host.
- The source did not shrink. `former.py`, bequests and lending by pins are gone, but the record, its migration and the command are longer.

## The rules in full

The brokers record each host's `customers`, `parameters`, `outputs`, `paths`, `binaries`, `seats`, `instances` and `scouts`, for the models that
it holds or names. Every recorded limit holds on all your hosts, so one host is enough to close a model. No broker can make a host allow more
than its own file does.

Only you can lift a limit:

| Act | Lifts |
| --- | --- |
| Edit `host.toml` | The limit that this file had. To open a model, edit every host that limits it. |
| `convoy host reopen MODEL` | All that is stricter than this host's file, for the model and the build in this host's folder. Use it when a host is down or gone. |

Stopping, draining, emptying, restoring or revoking a host lifts nothing, and brings back no lifted limit. A host that allows less than you have
reopened stops offering that model until its file agrees. `status` and `check` name each limit and its host.

**A build keeps the limits that its model had when its file was replaced or removed,** on any host. So replace the file first, and then open the model.
To open the old build, put its file back on each host and run `reopen`. A file that is copied again unchanged is not replaced.

- An edit while the agent is stopped opens nothing if `data` or `credentials` was emptied or restored too. Putting back an old `host.toml` alone is an edit.
- Opening needs a majority of the brokers. Closing needs none.
- If the operator [accepts a loss](../docs/operating.md) of the brokers' data, each model and build waits until you `reopen` it.
- Of the builds and models that no host keeps any more, the brokers remember the newest 1,000, within 4 MiB. An older one is not served from the vault, and its file counts as new.

To retire a host, drain it, stop it and run `convoy host leave`. If it is lost, have the operator `convoy revoke` it.
