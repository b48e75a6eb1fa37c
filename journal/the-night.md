# Getting the night under 30 minutes

The night needs 100 steps a second from its slowest run. Lockstep gives 12. This is the order in which things stood in
the way on 207 separate machines, each found by starting the full night and reading `status` after a minute or ten.
[The record](figures/separate-machines.md) has the final figures.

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

## From 16.6 to 9.9 minutes

Little of this is known to be the code's. Real steps took 1.9 CPU-hours where they had taken 2.9, so these machines were about
1.5 times as fast, and their tunnels added 5 ms where the others had added 10 to 25. To tell code from machines we ran a quarter night,
100 runs on 58 machines of one set, `fa8a59d` and `bca2bf1` alternately. All results equalled the reference.

| Seconds for the batch | `fa8a59d` | `bca2bf1` | Afterwards, with a draft of `7639eda` |
| --- | --- | --- | --- |
| 20,000 steps | 67.6, 61.1 | 55.4, 61.9, 58.4 | 57.1 |
| 1,000 steps | 13.7, 9.7 | 9.2, 10.8, 9.7 | 11.7 |

That is a tenth at most, and within the scatter. We had feared a loss, from running live workers at a lower priority than replays, and
there was none.

What the code did change is the moves. A night made about 5,000, and we did not know how many of them paid. With 4,000 runs on evenly
overloaded hosts it was plain that they did not: `bca2bf1` moved 12,798 units and took 146 s. With the rule that a busy host names the
groups that should leave it (`placement-and-moves.md`), a draft of `7639eda` moved 249 and took 124 s on the same machines. The night now makes 700. That is not the
end of it: on 185 unlike machines, whose agents offered 24 times the cores that most had, the 4,000 still made 9,215 moves at `1575118`,
four fifths of them in the first 40 s. We did not find out whether those paid.

## What is left

- **The tail is now the hardest driver loops.** We had meant to give the 1 ms downstream model more CPU. Runs that hold it are still about
  half of the last dozen, but the very last was each time a large vehicle whose loop proves about 25 steps a round trip, against 39
  at the median. It ends on idle machines, so no share of CPU would help it. Better guesses would (`scout-rounds.md`).
- **Masters all chose the same heir.** In the night with faults, a supplier lost two of its 22 hosts. One survivor went from 18 units to 72,
  which is about all that the two had held. None of the 33 motors was restored from a snapshot. Each alone replays in 0.3 s, but with their gearboxes they
  need about 12 s of that one core, and took 19 to 24 s where `status` had expected 5. We suppose that the 20 brokers each took the least busy
  host in the same instant. Each counts only its own promises, and the choice has only 5% of chance in it. Since `df5bf20`
  such a group goes to the better of two random hosts (`heirs.md`). The night was not run again.
- **Brokers scale to 3.2 or 3.4 times, not to 4.** With the same runs on twelve, each has a quarter as many messages to put in a frame, and more
  peers. We have not profiled which matters. An earlier 5 to 6 times came from slower machines and unequal loads.
- **Overload** has a page of its own, `overload.md`.
