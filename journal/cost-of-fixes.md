# What the fixes since 7361b0ec cost

`python -m bench release` ran with each commit's programs in turn, on 32 cores that did nothing else. Every result was checked. A cell has all three turns.

| Batch, seed | Later commit | Measure | 7361b0ec | Later |
| --- | --- | --- | --- | --- |
| `night`, 270111 | eb08d4df | Seconds | 19.7, 20.8, 21.0 | 19.9, 20.7, 26.3 |
| | | Workers' CPU seconds | 148, 155, 156 | 163, 164, 186 |
| `chain`, 270111 | eb08d4df | Seconds | 5.4 to 5.9 | 5.0 to 5.6 |
| `campaign`, 270113 | 3771c62f | Seconds | 88.3, 88.5, 91.6 | 22.7, 24.6, 25.6 |
| | | Its median run's seconds | 21.6, 25.1, 26.9 | 12.8, 13.0, 13.4 |
| | | Workers' CPU seconds | 731, 744, 764 | 437, 440, 444 |

The machine was short of CPU in the turn of 26.3 s. We timed `campaign` as we expected its short runs to pay for saving each place before its start (2263).
Nobody has traced why it got faster instead, so that cost is still unknown.

## At the end

6ae0ea7c against 7361b0ec, on seed 270119, by the same method. The first turn of 7361b0ec was short of CPU.

| Batch | Measure | 7361b0ec | 6ae0ea7c |
| --- | --- | --- | --- |
| `night`, 8 runs of 12,000 steps | Seconds | 15.0, 13.5, 13.1 | 14.8, 14.7, 13.8 |
| | Workers' CPU seconds | 63, 54, 53 | 57, 60, 55 |
| `exported`, 2 runs of 300 steps | Seconds | 5.2, 5.1, 5.0 | 5.1, 4.9, 4.9 |
| | Megabytes on disks | 39, 38, 40 | 46, 45, 44 |
| `campaign`, 24 runs | Seconds | 65.5, 67.4, 66.1 | 10.7, 10.0, 11.0 |
| `death` near step 10,000, with a second host all along | Pause in seconds | 4.9, 5.5, 5.3 | 2.8, 4.6, 3.4 |
| Likewise, with one that has just come | | 4.7, 5.1, 5.6 | 3.5, 3.8, 2.9 |

So the median `night` takes 9% longer, though the ranges overlap. The gain of `campaign` is still untraced.
A `night` of six vehicles on seed 270120 also equalled its references at 6ae0ea7c, with a host and a broker killed in mid-run.
