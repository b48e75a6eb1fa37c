# No host may take the same step in both copies

## The problem, and how we knew

[Votes by host](votes-by-host.md) asked which hosts had given each row. But a host's error can lie in a model's state for thousands of steps, and travel to a sound host in a snapshot.
Two checks on real processes got wrong rows so: by a kept state ([4661](bugs/4661-a-keeper-confirmed-its-own-state.md)), and by an image in a dispute (4662). Each got a rule of its own, which took the whole run's unsaved rows back, mostly with no host at fault ([4560](bugs/4560-a-branch-loses-its-inherited-rows-to-a-keeper.md)).
A third way was listed as a limit: the sound copy is lost before the error shows, and the faulty host replays in its place. We took that for rare. But with both rules in force, 22 of 1,000 random stories finished with wrong rows (bug 4820).

## The rule

**A row counts once two computations have given it that took none of their steps so far on the same host.** A computation's *trail* says which host took which steps. Each snapshot keeps its own, and a restored copy reports it.
One faulty host can then have spoilt both only by erring in two different steps, to the same effect. While no other host can be asked, one host's word is enough as before.

| Question | Option | Verdict |
| --- | --- | --- |
| What must differ? | The two have no host in common at all | Simplest. But of three hosts, none is left after two moves, so each rolling upgrade would replay everything. Not built. |
| | **No host in the same step** | Chosen. A host may take over the other line where it left its own. |
| Who knows a trail? | The master, for each line | It cannot tell which copy wrote the snapshot that a host finds, so it must assume all. Each new copy's record would have to be saved before that stores one. Kept states would need it too. Not built. |
| | **The snapshot** | Chosen. It is exact, and holds across masters and runs with no more code. |
| The working copy has been on every host that is up | Accept a weaker vote | That is the hole. |
| | Replay both at once | One replay long, but the run stands still for it. Not built. |
| | **The second replays, takes over, and gets a new second** | Chosen. Only a pure copy can have such a trail, so a twin can keep saving going. It is listed as a move. |

A second copy goes to a host that the working one has never been on, if one is up. Otherwise it tries its snapshot, and is judged once it has said where that came from. `copies/pairing.py` has this.
A host is barred for a wrong row only if it took every step before it. Both earlier rules went, with the record of keepers and a branch's first tallies.

## Figures

`late_story` in `tests/master/test_late_faults.py`: two to four hosts, one of which errs silently in an early step. Two to eight drains, deaths, cuts, pauses and takeovers strike hosts that have copies, and snapshots go missing. The same 1,000 seeds ran on both.

| Stories that end with | Before | After |
| --- | --- | --- |
| A finished run with wrong rows, though a sound host was up at its end | 22 | **0** |
| That, with the faulty host alone at its end | 2 | 3 |
| A failed run with wrong rows saved, after the faulty host was alone | 6 | 4 |
| A failed run with right rows: its only two hosts disagree | 133 | 157 |
| A finished run with right rows | 837 | 836 |

A story took 146.5 simulated seconds on average before, and 146.6 after. These models are cheap, so that says little about replays of costly ones, which were not timed.

In 80 stories of three branches each, with a third of their parent's states missing, no row was wrong before or after. Of the 54 branches with no faulty host, 9 had lost their inherited rows, and none does now.

**What we guessed wrongly.** That it is harmless to bar nobody when the outvoted copy had been on several hosts. That vote still used up the one take-back that two hosts get, so 2 of 500 stories then blamed the model. Such a vote now counts as one host's.
That a second copy should avoid the host that gave the first unconfirmed row. In a branch that is the keeper, so with two hosts it went to the working copy's host, and both lines replayed. It must avoid the host that the working copy is on.
And that bug 4660 was of this kind. It had [another cause](branches.md#copied-rows-are-drafts-that-nobody-has-given).

## What is left

- A twin has the working copy's past. It can save a row that such an error has spoilt, and the run then fails.
- A host's error in a second copy's snapshot passes for an unfaithful snapshot, which costs that build its snapshots.
- A snapshot of 0.6.0 has no trail. Its past counts as that of one unknown host.
- A computation that has changed its host 255 times takes no more snapshots.
