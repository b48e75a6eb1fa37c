# A run says if its build is not current

**The problem (4044).** A supplier's job copied a new FMU and submitted at once. For 6 to 9 s it got the old build's results, with no note: a host looks at its folder every 2 s, waits for the file to stand still, and then probes it.
If it refuses the new file, the old build goes on for good.

| Option | Result |
| --- | --- |
| Note what hosts have already reported as being prepared | Misses the first 2 s, which is when such a job submits. |
| Have hosts watch the folder with inotify, or poll faster | Only narrows the race. inotify sees no change that another machine makes on NFS. |
| Have each host check its file as a unit starts | Exact, but the note comes after `submit` has returned, and a queued run would get it for a change that came later. |
| Wait for the probe, and run the new build | A probe may wait for a seat or take minutes, and a refused file would need the note anyway. |
| Ask a host as the batch is submitted | Chosen. The look at the folder follows the submission, so there is no race. |

The broker asks the two nearest hosts that call each model's build current, and goes on with the first answer. If a build is outdated, it resolves the batch again, so that each plan holds the note.
A run that is pinned to another build than the current one says so too.

**The cost** is one round trip to the farthest supplier for each submission, and 2 s if both hosts are silent. The batch is then accepted with no note, as a supplier's outage must not refuse work.
A file that was copied anew with the same bytes gets the note for up to 2 s, since hashing it could take longer than the broker waits. `check` asks no host.

**A build that fails its first step (4045)** still replaces the working one, and `check` and `submit` now have a note about it. A run's status has none, as a sound model that needs a parameter would show it for ever. Keeping the old build was rejected: a sound model may need a parameter or a licence server to take a step, and its customers would be left on an outdated build. We later [changed our minds](bugs/4045-a-dead-build-replaced-a-working-one.md).
