# Getting the night under 30 minutes

The night needs 100 steps a second from its slowest run. Lockstep gives 12. This is the order in which things stood in
the way on 207 separate machines, each found by starting the full night and reading `status` after a minute or ten.
`docs/performance-at-scale.md` has the final figures.

| Try | What we saw | Cause | Change |
| --- | --- | --- | --- |
| 1 | 110 driver loops had no scouts after 41 s, and thermal runs soon made 50 steps a second. Hosts were 40% busy. | A heartbeat's lateness counted as a shortage of CPU. On one machine it is one; here it was 10 ms of network jitter. | Only the host's own measure of waiting counts. |
| 2 | The median driver run made 126 steps a second, but 78 had lost their scouts in the first seconds, for 1,024 rounds. | Every window starts by proving little, just when 5,000 workers start too, so the price in CPU used up the loop's allowance. | CPU has its own, longer account, and a short rest. |
| 3 | No loop without scouts, and a median of 190 steps a second. Three runs made 38 to 63. | Hosts were compared by CPU used, which saturates. | They are compared by CPU wanted (`placement-and-moves.md`). |
| 4 | 21.5 minutes. | | |

Each of the first three passed on one machine and on the fake clock. Every one was a controller reading a signal that
means something else at scale.

## Wrong guesses

- We expected the five hosts of the supplier that is in every run to be the limit. They were half busy. The limits were
  the supplier with the adaptive solver, whose cost scouts multiply, and the one with the 1 ms downstream models.
- We expected brokers' Python to be the limit. They were 45% busy, and the test network's tunnels used more CPU than they.

## From 21.5 to 16.6 minutes

Newton's correction (`scout-rounds.md`) doubled the pace of driver loops, and the runs forecast last now keep their CPU
(`scout-window.md`). On a fresh seed, driver and thermal runs then ended together, nine in ten of them between 10.3 and 12.9 minutes.

A two-minute rehearsal the hour before, on other machines of the same kind and another seed, had a median of 380 steps a second
where the night had 250 to 290. So machines matter as much as these changes, and the gain is not all theirs.

## What is left

- **The tail is now one model.** The last runs all hold the 1 ms downstream model, in no loop. While the others ran it got
  60 to 150 steps a second, an even share of its supplier's ten crowded cores. Giving the runs forecast last more of a
  host's CPU for *real* steps is the next thing to try. Only scouts give way today.
- **Hand-overs in the tail.** As runs end, brokers even out their masters: about 300 hand-overs in the minute or two in which the
  first 150 runs ended. Each costs its run about 3 s, and one `status` took 5.9 s just then. Little is gained by that when
  brokers have CPU to spare. We thought of spreading only after a broker has returned or while one lags, and did not build it.
- **Moves.** A night makes about 5,000, and we do not know how many of them pay.
- **Overload** has a page of its own, `overload.md`.
