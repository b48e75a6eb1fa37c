# A vote belongs to a host

## The problem, and how we knew

[Two copies](two-copies.md) counted votes by line, and left it to placement to keep the lines on different hosts. Placement did that in six places, each with its exception:
a lowered limit, a twin, a host that reconnects, a host that lacks a path, three lost tries. Through each, a host that errs alike every time could confirm itself (bugs 4226 and 4320).
A host that repeated its own dissent also counted as two votes, so sound models were blamed (4322). In 480 random stories, 10 saved a wrong row and 25 blamed the model.

## The rule

**A row counts once two lines and two hosts have given it.** The two conditions can be counted apart: if the copies that gave a row span two lines and two hosts, some two of them differ in both.
So `Marks.given` stayed, and `exact/votes.py` adds which host gave which rows. A restored copy vouches only for the rows after its snapshot.

**One host is enough only while no other can be asked,** and only for so long. `copies/voters.py` says who can: any host with the model that has been heard within 4 s.
One that has lost three of the group's second copies with no progress is left out, and so is one that drains, [until the last step](bugs/5730-a-drained-host-checked-nothing.md). When another comes, the lone host's rows stop counting, so the run cannot finish until that one has given them.

**Placement follows the count.** A second copy goes to a host that the first uncounted row lacks, and is dropped if it cannot give that vote. A mistake there now costs time, and no row.

**Dissent is counted by host too.** A host that loses against two others is barred from the group, and the run's record keeps that. A host that alone has dissented twice is barred until another has judged.
Meanwhile the first host replays once, so that a model that never repeats itself still fails.

| Question | Option | Verdict |
| --- | --- | --- |
| A lowered limit leaves no seat on another host | Tell it from a move's overdraft, and then stay on the same host | That is the hole itself. |
| | **Wait** | Chosen. Runs beyond the new limit end later, and the code that told overdrafts apart went. |
| Bar every host that loses a vote? | Yes | With two hosts the faulty one wins by repeating itself, bars the sound one, and is then alone. |
| | **Only against two other hosts** | Chosen. |
| Two hosts disagree for good, and there is no third | Stall | A model whose rows follow its host would hang for ever. |
| | **Fail, and say that hosts differ** | Chosen. If a third is enrolled, the run waits for it. |
| A twin, with a shared vault | On its own host, if others cannot use the image | It would reopen 4226 at each upgrade. |
| | **Only on another host** | Chosen. While hosts have different runners, saving waits for the replay. |
| Hosts lack a path of the first one's (3063) | Go back to the first after one has | A third might have had it. |
| | **Try each once** | Chosen. With ten such hosts a short run takes 12 s, where the old bug took 96 s. |
| What does a new master know? | A record of the votes with each save | One more record for every block of rows. |
| | **A flag: are rows saved on one host's word?** | Chosen. While it is off, every saved row had two hosts. It changes only with a fault. |

## What failed

`tests/master/test_votes.py` tells random stories with two or three hosts, of which one always errs. Of the first 2,000, none had a wrong row while a sound host could be asked. But two kinds failed a run needlessly:

- A host that was barred until a third had judged passed for one that had been outvoted, so the third's word was not taken.
- A pause lost the row from which a host had differed, and that host then gave the row anew. Its old dissent counted as a second host's failure.

We first let only failures to start count against a host. One whose workers all die then held up every run.

## When the model is blamed (bug 4464)

On real processes, a faulty host, a cut and a pause failed a run whose model was sound. The stories above never showed it, as their faults came at random times, and a vote lasts for a second or two.
New stories strike just after a difference, and their faulty host errs alike, by chance, or with other values each time. 26 of 500 then failed a run needlessly. We had expected one cause, and there were two.

- **A difference outlived its row.** A sound host contradicted the faulty one, a pause lost that row, and another sound host gave it anew. The faulty host's replay then seemed to be a second host that could not repeat it.
- **Only one role counted.** A run was spared while a single host had *reported* all differences. It was not when that host had *given* the rows that others contradicted, and then contradicted itself. That was most of the 26.

**The rule: no run fails while one faulty host would explain every difference, and another host can be asked.** Each difference is between two hosts, as are two replays that give a step other rows. If some host is in all those pairs, the run waits for a third.
A difference counts only while the run has the row that it contradicts. Afterwards it is `lost`, and only keeps either host from confirming itself.

| Option | Verdict |
| --- | --- |
| Record the first row's fingerprint, and count an old difference for the new row if they agree | It mends only the first cause. After a lost row, the inputs may differ too. |
| Forget differences with their rows | The faulty host could then confirm itself while the other is away. |
| Tell from the barred hosts whether two had outvoted a row before | That was the old way. A host is also barred while it only awaits a judge, so 3 of 1,000 stories still failed. Each difference now records it. |
| Wait too when a lone host contradicts itself | Not done. A model that does not repeat itself would stall for as long as one of two hosts is dead. |

With the rule, none of 5,500 such stories failed a run needlessly or saved a wrong row while a sound host could be asked.

**Cost.** A model that gives one of two rows by chance can make its run wait for a third host that is away, where it used to fail at once.

## When every host has failed (bug 4461)

A host that loses three second copies is left out, unless all have. Then all counted again, so a row needed two of them, and every try went to the one whose vote was lacking. The other was never asked, and so could never show that it had recovered.
Now those with the fewest losses count, which gives each its turn. When one gets on, all counts begin again: the trouble may have been a common one, as with a licence server, and then no host should confirm itself.

## When an image carries a fault to another host (bug 4662)

A check on real processes had a host err silently at step 100, which showed at step 9,000. In between it was drained, and its image went on at a sound host. The third copy then replayed on the faulty host.
Those were two lines and two hosts, with one cause. Three of six runs failed, and in the simulator all eight did.

**The rule: no snapshot decides a disputed row.** If a row is confirmed after a difference, and that took a restored copy's vote, the unsaved rows are taken back and all copies begin at step 0. And only replays from step 0 count towards barring a host.

| Option | Verdict |
| --- | --- |
| The judge avoids every host that took an earlier step | With three hosts that often leaves none. It needs each line's history in the run's record. Not built. |
| Take rows back at any difference in a group with a restored copy | An unfaithful snapshot would never be blamed. Not built. |
| No two lines may have taken any step on the same host | It would close the case below too. But after a death among two hosts, nothing could be saved until a replay from step 0. Not built. |

## What is left

Rows that a lone faulty host has saved cannot be taken back: if another host comes in time, the run fails and says that they may be wrong. The same holds for a twin's rows where no vault is shared.
Hosts were counted row by row, so a fault that showed only many steps later could pass. [Trails](trails.md) have since replaced that count, and the rule for disputed rows.
