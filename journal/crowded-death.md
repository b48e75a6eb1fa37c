# The death of a crowded host

## The problem

With 300 instances on each of two saturated one-core hosts, one's death stopped saving for 25 s in the median run, and for 45 s in the worst.
The survivors computed on after 5 s. But a row is saved only once two copies have given it, so every run waited for a new second copy, and the heir had to build a hundred at once.
`python -m bench crowded` shows it.

That was at step 50,000. At step 150,000 the median run had saved nothing when we stopped watching, after 60 s.
The aim is that 99% of runs save again within 10 s, and all within 20.

## The floor

The heir has one core. A silent host is given 4 s. A hundred restores take about 2 s of CPU with cold caches, and the agent about 1 s.
The images are 2.4 s of replay behind in sum, and saving takes 0.5 s. That is 10 s if the heir does nothing else, so this design cannot meet the aim with room to spare.

## What was wrong

Each row adds one change to the one before. They are single runs at steps 20,000 to 50,000 on a machine with much other load, with a probe that read `/proc`. Differences under 2 s mean little.

| Change | Images' age, in s of replay for all | Pause: median | Worst |
| --- | --- | --- | --- |
| None | 13 | 20 to 25 s | 32 to 45 s |
| An image takes 3.2 ms of CPU in place of 7.2, and goes as a delta of 1.3 kB in place of 73 kB | 3.6 to 9 | 19 to 22 s | over 24 s |
| Runners that no run waits for get their lower priority | 2.2 | 14 s | 17 to 19 s |
| Other copies take turns while any is rebuilt | 2.6 | 10.7 s | 13.8 s |
| A second copy hurries only up to the saved step, and not to the working copy's | 2.4 | 9.5 s | 11.7 s |

- **The priority was a plain bug.** A worker lowered its processes' priority before its runner existed. So a hundred live runners kept the priority of a replay, the agent got a few percent of the core, and uploads queued.
  We had suspected the vault's lock, and then the interpreter's lock in the drivers. A count of runnable threads by niceness showed it at once.
- **Priority alone is not enough.** 115 live runners, each with a seventh of the weight, still took a third of the core. Turns keep most of them asleep.
- **An image was read twice,** once for its sum, and most of the rest was parsing the same lines of `/proc/PID/maps`.
- **Whole images filled the uploads' share.** 200 of them took 6 s of a tenth of 200 Mbit/s. Slight deltas all start from one base, so a restore reads two objects, and not a chain of 64.
- **States over 512 KiB went one at a time,** each waiting for its step to be saved. With `--kib 200`, most groups had no image at step 40,000, and the median pause was 28.5 s.
  With the limit at 4 MiB it was 9.1 s, and the worst 12.9 s. Most real models are of that size.

## The result

At step 150,000, with new seeds, old and new in turn, and every saved row checked. Old is `dac55e54`, and new is `30953f3b`, which also has other work on stepping.

| | Saving: median | 99% | Worst | Computing: worst | Steps a second before the death |
| --- | --- | --- | --- | --- | --- |
| Old, seeds 11 and 12 | over 59 s | over 60 s | over 60 s | 5.4 and 5.4 s | 128,000 and 133,000 |
| New, seeds 11, 12 and 13 | 8.9, 8.4, 9.6 s | 11.1, 11.4, 11.8 s | 11.1, 11.5, 11.9 s | 9.4, 9.7, 9.4 s | 142,000, 155,000, 136,000 |
| New, `--large 4`, once | 9.6 s | 23.5 s | 25.5 s | 6.5 s | 124,000 |
| New, `--impure`, once, at step 20,000 | 9.8 s | 12.9 s | 13.4 s | 8.9 s | 97,000 |

The third turn of the old build was not finished. So all runs save within 20 s, but 99% need 12 s and not 10.
[The closing timings](figures/closing-timings-0.7.0.md#a-crowded-hosts-death) were 2 s worse.
Turns have a price: a run may compute nothing for 9 s, and once did for 14 s, where the worst was 5.4 s.

**With states of 50 MB the aim is missed.** We did not trace why. Those packs change in every chunk, so fetching four takes 9 s of the link, and eight first uploads take 170 s of their share.
Packet loss was not measured, as a fleet's relay does not model it.

## What gained nothing, and what is left

| Option | Outcome |
| --- | --- |
| An image after 20 ms of steps, in place of 50 | 11.6 s against 11.9 s at worst, for more images. |
| Longer turns during a recovery, so that a starved copy is not taken for asleep | 14.0 s, and the median run computed nothing for 7.8 s. |
| One bundle of images for each host | Not built. With deltas and its priority the agent keeps up, and a bundle would tie the lives of unrelated runs' objects together. |
| Ending a replay's slice at the first step that can be saved | Not built. It should show 1 s less, but each run would save one step and wait again. |
| Starting the new copies during the 4 s of silence | Not built. It is the one large gain left, up to 2.8 s, and would bring back [standby copies](two-copies.md#options). |
| Leaving slack for the heirs | Not built. Of two hosts, each would have to idle half the time. |

A first impure workload had each pack write a log. Such units get a runner each, a step of their group took 1.7 ms, and the runs never came near the death.
