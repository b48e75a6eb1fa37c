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
