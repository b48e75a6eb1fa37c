# Last night's rows as guesses

## The problem

Most nights, most runs give the rows of the night before, or give them up to some step. A loop of adaptive solvers that is wired exactly still pays a round trip for each step to find that out again.
Guesses from a run that merely *resembles* this one had gained nothing ([Newton's method](whole-loop-newton.md)). Guesses that are *equal* are proven at once.

## The design

The run's master reads the saved rows of the company's latest earlier run of that name, a few windows ahead, and uses them as all the window's guesses. The proof is the usual one, so nothing here can change a row.
Once the loop's last proven row is not the earlier run's, the window forgets its pace, and ordinary guesses go on from there.

| Question | Choice | Why |
| --- | --- | --- |
| Compare the two plans first? | No, only the rows. | A new build, a longer `stop` or a late event each change the plan and not the rows. A run that differs from step 1 loses one read and a round or two. |
| Who finds the earlier run? | The master's broker, once for each batch. | Nothing is stored but `--cold`. So a deleted run needs no care, and a new master just looks again. |
| Wait for the rows? | Never. | A slow or lost replica then costs only the gain. |
| How are signals matched? | By both suppliers, the input, and how it reads ([bug 1321](bugs/1321-a-scout-saw-more-of-an-earlier-run.md)). | Outputs that are not kept have no columns. And a scout must not see what a rival's model was given in its place. |
| Feed the real units directly, if all were pure? | Not built. | It would save the scouts' one pass, and needs a second proof. |

## Measured

An icy `exported` vehicle, wired exactly, for 8,000 steps, with suppliers 20 to 80 ms away, on four cores of a busy machine. Cold, such a vehicle makes 1.3 steps a round trip, which would be about eight minutes.

| | From submission | From its start | Steps a round trip | Scout steps a step |
| --- | --- | --- | --- | --- |
| Three warm runs in turn | 4.0, 2.6, 2.6 s | 2.0, 1.7, 1.8 s | 331, 380, 360 | 1.01 |

All but four steps came from the earlier run, and the last result equalled that of a run without scouts. Its slowest model takes about 0.2 s, so the aim of twice that is missed at this length:
the window needs about ten rounds to grow. A full night has not been measured.

## What failed

At first the earlier rows were only where *new* rows of the window started. One run in two then fell back to lockstep's pace for good, with the right rows at hand. When a slow group answers an older, shorter window,
the solver holds its integers from there on, and so spoiled guesses that had been right. The earlier rows now replace the whole window in every round.

## Checked

A tester ran about 65 small runs on fleets, and each that finished had the reference's rows. No broker logged an error. The earlier run had other units, groups, arrays, texts, `keep`, steps,
delays, periods or resolutions, or was shorter, failed, stopped early, cancelled, waiting, under way, deleted, or stored by 0.5.0. One run lost its master, and the next master reused the rest of the rows.

| One run each, at 20 ms | With an earlier run | `--cold` |
| --- | --- | --- |
| A changed gain, 10,000 steps | 1.2 s | 1.0 s |
| The same in ten loops | 1.8 s | 1.7 s |
| An event after a third of 150,000 steps | 3.7 s | 4.4 s |
| Unchanged, 1,000,000 steps, twice | 26, 26 s | 56, 54 s |
| What each of those added to its broker's peak memory | 15, 11 MB | 29 (the first), 12 MB |

Three lesser things were mended. A cancelled run hid an older one, and so did one that was deleted from a batch that stayed. Another supplier's new reader of a loop's signal ended the reuse.
And a loop read 2,048 rows ahead however wide it was, which could be 64 MB; that is now 1 MB, or three windows.

## What is left

- A run that failed early, waits or is still under way hides an older one that has all the rows. Only cancellations and deletions are in the directory.
- A run that had finished before its batch was cancelled counts as cancelled.
- Each loop of a run reads the earlier plan and the whole rows for itself. More than ten were not tried.
- Forecasts are always cold.
