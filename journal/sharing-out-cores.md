# Sharing out cores

## The problem

A loop goes at the pace of its fullest supplier. In [the first full nights](figures/at-full-size.md), `finwerk` was 86% busy and `aquaflux` 89%, while the mean was 60 to 68%.
Cores had been shared out by a pilot on separate machines, with two cores for each supplier.

**Scouts use what there is.** A full host's windows shrink, and an empty one's exchanges each cost more. So a pilot that gives all suppliers the same cores makes them look more alike than they are.

## The options

The first row of each table is what the parties used in the full night, as shares of 254 cores. Each pilot had a seed of its own. Its CPU is that of all a party's processes, less their idle load,
and scaled by the party's units in the night over those in the pilot.

| `hard` | Brokers | `finwerk` | `rotorwerk` | `voltcell` | `aquaflux` | `aeroclima` |
| --- | --- | --- | --- | --- | --- | --- |
| Used in the night | 53 | 46 | 25 | 21 | 19 | 11 |
| Two cores each | 54 | 35 | 25 | 20 | 17 | 14 |
| 8 whole runs, on three shared cores | 44 | 38 | 26 | 21 | 21 | 16 |
| **40 runs of 20,000 steps there, 8 at a time** | 43 | 43 | 25 | 20 | 20 | 13 |

| `exported` | Brokers | `driveline` | `roadform` | `aquaflux` | `voltcell` | `durasim` |
| --- | --- | --- | --- | --- | --- | --- |
| Used in the night | 54 | 39 | 35 | 28 | 26 | 17 |
| Two cores each, 3,000 steps | 60 | 41 | 28 | 19 | 20 | 14 |
| **40 runs of 20,000 steps,** with a quarter more for brokers | 46 | 38 | 35 | 28 | 25 | 15 |

We had expected whole runs to be what was missing. But vehicles differ more from each other than a drive's start does from its end, and 40 short runs cost half of what 8 whole ones do.
Brokers need more than a fleet shows, as each has more peers and a real network. The rule gives them a third more, which is fitted to these two nights.
