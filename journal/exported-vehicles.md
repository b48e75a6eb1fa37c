# Vehicles from a real exporter

**The problem.** Every speed that we had published was for stand-ins with fixed steps. Small OpenModelica vehicles with CVODE made 1.3 to 2.1 steps a round trip.
Work on coupling needs such a load that anyone can make again, with some of it unseen. That is `convoy example exported`.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| The Modelica Standard Library? | No: plain equations. | conda-forge's compiler comes without it. |
| Where is the vehicle cut? | Rotor, shafts, wheels, tyres and body are one model. | A loop over two wires lags 20 ms. By our estimate a wheel on ice rings on its shaft at 10 Hz, which that would make unstable. It was not tried. |
| What is a bus signal? | A frame to or from a controller: 32 of 102 wires. | Periods on physical wires would make the baseline look better than an engineer's first wiring. |
| What makes a pack costly? | A finer grid of the same equations. | 15 states cost 0.02 ms a step, 96 cost 0.1 ms, and 384 cost 0.6 to 0.7 ms. We had guessed 1 ms for 96. |
| What is held out? | Three of eight families, named so in their files. | They were run only in the plain loop, for their cost and stability. |
| How are the FMUs built? | By `omc` alone, and cached by source, options and version. | It compiles its runtime anew for each, in about 22 s of CPU. Sharing those objects would be quicker, but no longer the exporter's own output. |

## What failed

- With `fmuType="cs"`, OpenModelica 1.26.3 differentiates every real output. It refused six of the 17 models, for sampled outputs or `max` of an array. With `me_cs` it does not.
- The first ice, with a grip of 0.12 to 0.3, woke neither anti-lock nor traction control in 300 s. With 0.1 to 0.22 and longer patches, they work for 7 to 8% and 3 to 5% of a run.
- In frost, the first climate controller overshot, and then cooled the cabin with 4 kW. Its integral is now limited, and it never cools in the cold.
- A check with `longer_than` is refused in a shorter run, so no check has one. On ice the car is up to 50 km/h off its cycle, so that is a figure there, and no check.

## The baseline

All is wired exactly, with seed 1, at `fcc9e03d`. Each figure is from one run, on three cores of a busy 32-core machine.

`journal/experiments/exported_costs.py` ran each family's first vehicle for all 180,000 steps, in one process, and timed the models' calls. In a trial of
1,000 steps its rows equalled those of `convoy reference`.

| Run | The plain loop, ms a step | km | kWh for 100 km | Furthest from its cycle, km/h |
| --- | --- | --- | --- | --- |
| 0, city | 0.21 | 13 | 11 | 2.6 |
| 1, touring | 0.31 | 39 | 18 | 2.0 |
| 2, nordic | 0.29 | 19 | 27 | 43 |
| 3, desert | 0.28 | 29 | 20 | 2.5 |
| 4, alpine, with the costly pack | 0.96 | 22 | 14 | 2.0 |
| 5, van | 0.23 | 14 | 25 | 2.4 |
| 6, coupe | 0.25 | 36 | 19 | 2.2 |
| 7, taxi | 0.28 | 13 | 29 | 50 |

With the costly pack in a fifth of the runs, the mean is **0.40 ms a step**, or 8 hours of CPU for a night. Other plants take 9 to 49 µs, and controllers 6 to 19.
`convoy reference` took about 2 ms a step, as each unit has a process of its own there.

`python -m bench vehicles DIR --steps 2000 --at-once 1` ran three of them on a fleet with one host for each supplier, all 60 ms away. Every row equalled the reference.

| Run | Steps a round trip | ...with start-up | Scout steps a step | Scouts at the end |
| --- | --- | --- | --- | --- |
| 0, city | 1.19 | 1.1 | 27 | Off, for no gain |
| 2, nordic | 1.31 | 1.2 | 29 | On |
| 4, alpine, with the costly pack | 1.06 | 1.0 | 17 | Off, for no gain |

All 16 units are in one loop. At that pace a whole run takes **2.3 to 2.8 hours**. These 20 s hold only the first pull-away, and no whole run was made on a fleet.

**Cost.** Installing the compiler from a nearby cache took 11 s and 1.9 GB. Its one test exports two models, and takes 22 s on three cores.

## The models and families

| Models | Kind |
| --- | --- |
| Driver, inverter, motor, gearbox, chassis with tyres, suspension, brakes | CVODE |
| Pack, cold plate, radiator, heat pump, cabin | CVODE. Every fifth run has a pack of 384 states. |
| Vehicle, brake, battery and climate controllers | Tasks of 10 to 100 ms, with integers and Booleans |

Of the 102 connections between units, only the 32 bus signals have a period, and a resolution if they are floats.
[Measured costs and speeds](exported-vehicles.md#the-baseline) are in the journal.

Runs take eight families in turn, and a file's name ends in its family. The seed draws each family's design, and each run's load,
charge, weather and cycle. Nothing in Convoy is to be tuned on the held-out families, so that they can judge it.

| Family | Drives |
| --- | --- |
| `city`, `touring`, `alpine` | In town; on motorways; over grades of up to 9%. |
| `nordic`, `desert` | In frost, over patches of ice; at up to 42 °C. |
| `held-out-van`, `held-out-coupe`, `held-out-taxi` | Heavy, in town; fast, in the warm; in town, on ice. |
