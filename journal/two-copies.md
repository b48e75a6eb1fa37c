# A row is saved only once two copies have given it

## The problem, and how we knew

0.6.0 computed every run twice, but guessed when that was worth doing early: a group of over 1.2 s of CPU got an early
second copy, saving waited for it for 2.5 s, and pure groups could get by with a sample. Whatever fell through those guesses was
saved and served after one computation. That was bugs [20](bugs/020-unrepeated-rows-finished.md), 1644 and 2285, and a share of 113 and 2284.
A review counted 32 bugs in the 830 lines of those guesses. [The earlier page](comparing-before-saving.md) argued that the rest could not be closed:
a model with one seat would never save, and a late death would stop saving for a whole replay. Both objections assumed that a row is either saved or held in memory.

## The rule

Each group has a second copy from row 0, and a row is saved only once both have given it. Four small ideas carry it.

**Lines.** A line is one computation from step 0, with whatever is restored from its snapshots. Each has its own series in the vault, and one vote:
`Marks.given` says how far each line has come, and the second-highest entry is what may be saved. A copy keeps its line when its role changes.
0.6.0 had a flag on each copy that said whether it still counted, set or cleared in nine places, and three bugs came from it. Now nothing can vote twice.

**Drafts.** Rows that wait go to the log under another record kind. They free the hosts' and the master's memory, survive takeovers, and feed replays.
No reader of results knows them.

**Only an unbroken copy leads.** That is one from step 0, or from a pure image. Any other snapshot can only serve the second copy, where a wrong one can do nothing but differ.
So the `confirmed` mark, audits and their handovers all went.

**The third copy votes first.** The copy that differed is dropped, and a new line replays. Only if that sides with it is anything taken back, and then everything unsaved is.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Where do waiting rows live? | In memory, within the credit of 65,536 steps | A run with one seat could not pass that step. |
| | As ordinary rows, with a mark for how far they count | Written once. But every reader, the judge, the archive and `recover` must heed the mark, and know rows that were replaced. One forgotten reader serves a wrong row. |
| | **As drafts, appended again once agreed** | Chosen. No reader changed. It doubles the log only of runs that lag: with a second copy at hand, none is written. |
| Who is rebuilt after a wrong first copy? | The stage and its readers, as in 0.6.0 | The wrong row is usually in a draft by then, with all other groups' rows, which their hosts have forgotten. That needs a second path. |
| | **The whole run, from its saved step** | Chosen. It is one record, and then the code that builds a run after any takeover. It also covers row 0, which 0.6.0 could not mend. It is slower, for a fault that should be rare. |
| May an impure restored copy lead? | Yes, and a later difference takes its rows back | Quickest after a death with one seat. But other suppliers' units would step on a flawed snapshot's rows, which 0.6.0 promised not to do. |
| | **No** | Chosen. What is left is bug 4160: with one seat and a model that is not pure, a death waits for a replay. That replay counts as the second computation, so the run costs no more CPU. |
| Where does the third copy go, with two hosts? | On the first copy's host | It would outvote the sound host whenever the faulty one errs every time. |
| | **On the second's** | Chosen. A passing error is mended either way. A lasting one fails the run, which is right: two hosts cannot show which is wrong. |
| What does `cancel` do with drafts? | End at once, and drop them | A run with one seat would lose every row. |
| | **Compute them again first** | Chosen, for groups that are alone. A [long stall](bugs/4223-cancel-dropped-drafts.md) ends it, so it cannot hang. |
| Keep standby copies? | They began a rebuild 2.8 s before a silent host was given up | Deleted. The second copy is a better standby. A group that is alone loses those 2.8 s, and mostly had no seat for one. |
| Keep the cohort, which read the log once for all late copies? | | Deleted: few copies are late now. |

The code of the designs that lost is that of 43f5ffa3: `master/copies/{repeats,samples,trailing}.py`.

## What it costs

Without faults, we measured no cost. By itself, the rule took `chain` from a median of 6.1 s to 5.1 s, a small `night` from 9.4 s to 8.7 s, and a small `campaign` from 10.8 s to 8.6 and 11.0 s.
A third turn of that `campaign` gave no result in its time, for a cause that we do not know. Hosts' CPU stayed within its spread, and brokers' fell by a tenth or more.

A late death costs more. With all of 0.7.0's rules, one at step 15,000 of a 0.8 ms model pauses a run for 6.5 s in place of 5.6 s if the model is pure.
If it is not, and the other host has only just come, the pause is 18.6 s in place of 14.3 s. Without snapshots it is 20.1 s in place of 14.2 s. [Every turn is listed](cost-of-the-rules.md), with its floor.

## What failed, and wrong guesses

- **We feared the chain.** An earlier sketch made it three times slower. That sketch held every second copy a second behind. Now later stages read released rows and not agreed ones, so the wait is paid once and not at each stage, and contained models need none.
- **A failure in a loop never ended.** The groups before the failing one must have its step agreed, as it may have read their rows. But a loop never releases that step. Second copies now take it once it is checked.
- **A rebuilt copy that changes lines can leave the wrong line behind.** If the last row came before its replay was done, the run started a second copy in the line that already had every row, and waited for ever. The whole-system simulator found that in 5 of 340 seeds. A fuzzer of 2,600 simpler stories had not, as it had no run that was cancelled or failed.
- **Parking a second copy that is ahead of a new master** cost a tick and a round trip before the first save. Its blocks now wait in the master instead.
- **The vault would have dropped the image that a twin needs.** It keeps a line's newest two, and the survivor goes on during the 4 s of silence. So a paired group stores snapshots only up to its agreed step.
- **A new master thought that the second line had no snapshots,** since its recorded progress was old, and replayed it from step 0.
- **Two runs with one seat each deadlocked** when finished second copies kept their seats until all rows were saved.
- **Draining a host replayed impure models from step 0,** once their images could no longer lead. Now the two copies swap roles, and the old one leaves as a second copy.

## What a review found

A reviewer who wrote none of this got wrong rows on real processes. About 8,000 simulated stories with single errors had found nothing: every find needed a host that errs *every* time, or a value that is not a row.

| Bug | What we had assumed | The rule now |
| --- | --- | --- |
| 4220 | That comparing row 0 covers the start. But other units read a group's values during the initial exchange, and row 0 can be right after a wrong reading. | `Beginning` holds a digest of every reading, which each later copy must repeat. |
| 4221 | That "another host where there is one" meant one with room. With one seat a host, the second copy took the first one's place, and a faulty host confirmed itself in 2 of 9 runs. | The slot records which host gave rows in which line. The second copy waits for another host, however busy, and shares one only if no other can run the model. A rebuilt working copy on a host that has voted goes on in that host's line. |
| 4222 | That any host will do after a take-back. 5 of 9 runs returned to the outvoted one, and failed. | It comes last, also after a takeover. |
| 4223 | That `cancel` always computes drafts again. A paused run has no master to do it. | Its status says that they were dropped. |
| 4224 | That the solver's failures are the model's. One instance's NaN derivative failed a run. | They get a second try, like a NaN output. |
| 4226 | That a twin on the working copy's host is a second opinion. | Open. It only keeps saving going, and the second copy still fails the run. The other choice is to save nothing during a replay (bugs 113 and 2284). |

Waiting has a price: with one seat on each of two hosts, a short run's second computation can wait for a long run on the other host. We chose that over a row that one host vouches for alone.

A second reviewer then broke those fixes, within minutes:

| Bug | Cause | Now |
| --- | --- | --- |
| 4320 | A drain's moving copy overdraws the only seat. That looked like a lowered limit, beyond which only the working copy's host can pass its seat on. | The move is ended, and only 20 s of overdraft count as a lowered limit. The ledger has counts and no runs, so it cannot tell the two apart. Giving it the runs would close this by rule. |
| 4321 | A second copy that had queued on the first one's host, while the other was cut off, never looked again. Our first rewrite of bug 601's test, with one host, passed even with that bug's fix taken out. | It leaves as soon as another host is back. The reviewer's test replaced ours. |
| 4322 | After a pause, an outvoted host got the second copy again, and agreed with its own old row. | It comes last. |

[Votes by host](votes-by-host.md) have since replaced those fixes. What was left before, in 480 random stories in which one host nearly always errs at one step: 10 saved a wrong row, all with two hosts of which the sound one was out; and 25 failed as "does not repeat itself", all with three hosts and a fault or a pause on top.
Votes by line cannot tell a faulty host from a faulty model while that host is one of only two. Waiting for the absent host would close the first kind, but then the death of one of two hosts would stall every run, which the guarantees rule out. But a host that has already disagreed with another is no longer allowed to confirm itself: that run waits.

## Tests that prove less than before

Reviewers who wrote neither the change nor the tests found these. Each should be made as strict again.

| Test | What it no longer shows |
| --- | --- |
| `test_moves` | That a wrong placement is mended within 5 s, to 15% and by six moves. It now asks only that no host lags after 49 s. Two tests fail with one copy too (bugs 4301 and 4302). The run that is about to end has 50 steps, not 240. |
| `test_dealing` | That a second batch evens hosts out exactly: one may have 7 of 18 copies. Its costly groups are two at 10 ms, not four at 1 ms, and the cheap ones' spread is not checked. |

The others are strict again, mostly through the audit log's `restored` entries. That showed two things which statuses had hidden. A group that may have only one instance uses none of its saved states, and replays twice (bug 4160).
Nor does a run from 0.5.0 or 0.6.0 use its own, so `test_stored` now shows only that a host trusts the signed ones. The seat's test has its old form again, as an expected failure of bug 4221.
The watchdog's run may still fail or finish, but its test now compares the saved rows in both cases. Trying it on a chain found [bug 4400](bugs/4400-both-copies-waited-before-the-same-step.md).
