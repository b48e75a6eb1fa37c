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

## What is left

- **The tail.** The median run ends at 14.7 minutes and the last at 21.5. A driver loop with the 50 µs model made about
  120 steps a second in the crowd and 200 once it thinned, because a shortage of CPU shrinks its window like any other's.
  A batch's last runs now keep their windows (`scout-window.md`).
- **Hand-overs in the tail.** As runs end, brokers even out their masters, and a run may change master two or three times. Its
  window now resumes, but each change still costs about 3 s. Nothing is gained by that when all brokers are nearly idle.
- **Admission knows hosts, but not brokers.** With 667 lockstep runs for each broker process, most runs showed `stalled` and
  fewer steps were saved than with a quarter of the runs. We have not traced it. A broker that answers its peers later than
  their 1.5 s timeout would look just like that. A master should leave runs queued while its own ticks come late.
- **4,000 at once.** Runs of 150 steps ended faster than the last could be started. Longer runs, on hosts with the cores
  that they offer, would settle whether admission or start-up is the limit.
