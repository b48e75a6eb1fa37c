# Saying why a scouted loop is slow

**The problem.** `explain` knew round trips and step costs, so it blamed the farthest supplier of the slowest lockstep cycle. With a
CVODE drive shaft in the loop, that was the coolant's. What holds scouts back is whether guesses come right, and only the master
sees that. `master/native/stops.c` now watches it, `master/scouts/diagnosis.py` draws the conclusion, and `client/progress/advice.py` words it.

## Where the proof stops is seldom the cause

The plan was to name the signal at which the proof stands most often. In all five OpenModelica vehicles that is `motor.i`, whether
the trouble is the motor's solver, the shaft's, an integer ECU, or nothing. It is merely the signal whose last bit follows the most others.

**Noise.** A group's new answer is compared with its last one, for as long as their inputs differ by under 1e-10 of their size.
These are the shares of answers in which an output moved 1,000 times as much as the inputs, under Newton's method:

| Vehicle | Signal | Amplifies | The proof stops there |
| --- | --- | --- | --- |
| CVODE shaft | `body.w` | 54% | 27% |
| | `motor.i` | 0% | 46% |
| CVODE motor | `motor.i` | 30% | 45% |
| `hard`, Euler | `dc_link.current` | 0% | 50% |
| | `chiller.heat`, a small difference of temperatures | up to 90% | 2% |

So a signal is noisy if it does both in a tenth of the rounds. Three things went wrong on the way:

- In a long run the loop turns to plain relaxation, whose guesses are too coarse to show noise (0 to 15%). The verdict turned to
  "last bits". Only Newton's rounds count now.
- Answers that the solver had made up for a window's tail were compared too, and blamed a unit two hops on.
- With stops in a twentieth of the rounds enough, a battery's heat was blamed for what it did at a standstill.

**Integers.** With an integer ECU, the proof never stands at the integer. Its flips travel ahead, and the last bits queue behind them.
The median distance from the proof to the first guess that jumped, in rounds' worth of steps, was 4 there, and 11 to 39 in the
other 16 vehicles. So a jump counts within 6. What follows from a jump jumps too, and `motor.torque` was named at first. A true
integer is now preferred, and a Float64 counts only if it takes an old value again and hardly ever changes finely.

**Waits.** Each answer's time is split into its round trip, CPU, link, and the rest, which is waiting for a core. The longest
wins over last bits if it exceeds a round trip, and over noise or integers if it exceeds three. A link cut to 1 Mbit/s and a
fleet short of CPU were both named rightly. Two wrong blames were found by reading the output: a far group that rounds
do not wait for, and a small loop that had finished long before the slow one.

## What a resolution saves

We hoped to read that from the run: how far ahead guesses are right to 32 or 16 bits. It does not tell. The shaft was right to
16 bits for 11 rounds' worth and gained 18-fold; a `hard` vehicle was for 37, and gained 3.5-fold. So the saving is a fit by cause, from
17 vehicles at 32, 24 and 16 bits. Against last bits, coarser than 32 gained nothing more. Against an integer, nothing helped.

The printed tables were pasted into the scenarios and run on a fleet at 60 ms, on a very busy machine. Seconds:

| Vehicle | Named | Without | Bits | Promised | Took |
| --- | --- | --- | --- | --- | --- |
| CVODE, 12,000 steps | noise, `motor.i` | 189 | 32; 16 | 45; 20 | 64; 24 |
| CVODE shaft | noise, `body.w` | 238 | 32; 16 | 50; 22 | 42; 11 |
| CVODE and ECU | noise, `body.w` | 238 | 32; 16 | 50; 22 | 64; **64** |
| ECU | integer, `bms.raw` | 58 | none offered | | |
| Euler | last bits, `motor.i` | 7 | 32 | 6 | **14** |
| `hard`, 20,000 steps, unused seed | last bits, or a crowd | 30, 37, 35, 74, 77, 52 | 32 | 19, 22, 21, 39, 41, 29 | 17, 25, 27, 38, 33, 30 |

The OpenModelica rows were used to refit, and the `hard` row was not. Other advice, on the fake clock:

| Advice | Before | After |
| --- | --- | --- |
| A fixed-step export of the named unit, and of no other | 202 | 19 |
| A continuous signal past the ECU | 67 | 7 |
| A delay of 100 or 200 steps on all loops of a `costly` and a `hard` vehicle, promising 15 and 7 | 32, 26 | 14, 7 |

**Misses of that fit.** A resolution slowed two fast loops, and an integer hidden behind noise took three times the promise. Worse, a loop
with a resolution counted no slips, so it had no cause: `explain` then blamed the coolant supplier's round trip again, and proposed half a
second's delay in the drive loop. That cause is now `resolution`, and its advice a coarser one.

## A range in place of a figure

The same 32 bits left 14% of the shaft's time and 38% of the CVODE motor's, and nothing in the two runs told them apart. Having `explain`
submit trial runs would measure it, but spends suppliers' CPU and seats on a question, and changes what `last` means. So it gives the
best and the worst that were seen, each as a share of the run's own time plus some round trips, and offers nothing whose worst is a loss.

On a fleet at 80 ms, 12,000 steps, in seconds. The ranges against noise were narrowed after this, and the last row then fitted:

| Vehicle | Named | Without | Bits | Promised | Took |
| --- | --- | --- | --- | --- | --- |
| CVODE | noise, `motor.i` | 214 | 32; 16 | 30-103; 5-25 | 79; 17 |
| CVODE shaft | noise, `body.w` | 294 | 32; 16 | 34-123; 5-29 | 43; 8 |
| CVODE and ECU | noise, `body.w` | 304 | 32; 16 | 35-125; 5-125 | 78; 30 |
| CVODE, with the named motor exported anew | noise, `pack.Q` | 19 | 16 | 4-15 | 14 |
| `hard`, 20,000 steps, seed 9301 | last bits | 15, 27, 24, 22, 35, 25, 25 | 32 | none offered | 9, 16, 15, 17, 11, 18, 17 |

A second pass, after the scouts had changed again, put 10 of 12 tables in range, and all 8 of 16 bits. One miss was the vehicle with the new
motor, now on the other side of the line between noise and last bits: 32 bits took it from 19 s to 32, 24 bits to 25 and 16 to 12. The
same 32 bits take a third off a `hard` vehicle, and the two runs look alike. Coarse values were safe in both, so only a slow loop is now offered 32 bits.
And now that scouts model measured integers, two `hard` vehicles that waited for one gained 17 and 40%. So they too get a table, which is not sure to save anything.

**Misses.**

- The ranges are wide, up to fivefold, and tenfold where an integer may hide behind noise. They are fitted to a few kinds of vehicle.
- The unit named is the one that gives the signal. The noise may come from another of its group.
- A new master starts counting afresh.
