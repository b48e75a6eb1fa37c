# Long chains

## The problem

A chain of 1,000 units took under a step a second ([bug 5341](bugs/5341-a-long-chain-crawls.md)). A run may lead its log by a credit, here 2,048 steps.
So its pace is that credit over the time that a block takes to travel down the chain: 100 steps a second at 20 ms a hop. Each hop took a second instead, as the broker was busy with blocks of one step.

## The options

All but the last were weighed on paper.

| Option | Outcome |
| --- | --- |
| Merge a supplier's neighbours into one group | It does nothing for a chain whose suppliers alternate. |
| Feed small blocks less often | Behind a slow loop all blocks are small, and each would move one hop in each period: half an hour for the chain. |
| A fixed least block for long chains | A model that takes a second a step would save nothing for minutes. |
| One wave at a time, towards a goal for the whole run | The goal must sink whenever a unit in the middle is slow, and failures and replays each need an exception. |
| **Feed small blocks rarely, and pass on at once any that is half as large as the largest that waited** | Chosen. A run of under 32 groups in no loop is fed at every tick, as before. |

Messages with inputs, for 600 steps in the simulator. The simulated time is the same in each pair, as it knows no CPU.

| | Before | After |
| --- | --- | --- |
| A chain of 8 | 59 | 36 |
| A chain of 100 | 5,560 | 790 |
| 100, of which the first two are a loop | 17,523 | 9,436 |

## What is left

The start of 1,000 groups takes about 17 s, and a third of the broker's CPU in it goes on looking at all groups after each answer (`Opening.take_places`, `Starter._advance`). That is paid once.
