# Stand-in models, and the night that they make

## The job and the target

The number to improve is the time from submitting the night's batch to its last run being saved. It was
chosen over the latency of one step, because engineers wait for the batch. The first target was 30 minutes
for the night and 3 for any one run. That is not credible for tightly coupled vehicles, and linear stand-in
models would have hidden that, as they flatter any look-ahead.

So the example night holds nonlinear vehicles with a driver in the loop, targets are set for each kind of
coupling, and the floor is every result by morning in spite of faults. Suppliers' real models cannot be
shipped, so everything that we claim about speed rests on these stand-ins. `tests/examples/test_night.py`
fixes the night's shape, so that it cannot be softened unnoticed.

## Is the night as hard as the experiment that the targets came from?

The scout targets came from a C program with 16 units in one process. The FMUs keep its equations and add
to them: 96 unlike cells in place of one, a radiator of 12 sections, coolant passages of two, anti-windup in
both PI controllers, a condenser, and a chiller under an adaptive solver whose step size carries over.

The risk was that more states and sub-steps would add rounding noise and ruin the bitwise fixed point. So
the same iteration (hold the last value, rounds in step, every unit on its own, no network) was run on the
`thermal` and `driver` examples' equations: five vehicles each, from step 30,000. This was a one-off, and its
script was not kept.

| Loops | Window | Steps a round, first experiment | Steps a round, stand-ins |
| --- | --- | --- | --- |
| thermal | 1,024 | 72 | 59.5 to 64.5, over 8,000 steps |
| driver | 256 | 7.8 | 7.2 to 7.7, over 2,500 steps |

The stand-ins are a little harder, and were left so. Doubling the radiator's sub-steps and changing those
of the motor and the HVAC moved no vehicle's figure by more than 2.1%: what a model costs and what scouts
gain on it are nearly independent.

Sixty vehicles of another seed were run at full length in the same way. Pack voltage stayed within 324 to
412 V, current within -278 to 403 A, and the cells within 299 to 316 K. The fan switched up to 34 times a
run, and at least 3 times in 49 of the 53 vehicles that have one. The chiller's thermostat switched up to 19 times.

## Cost

A model's cost is solver sub-steps or many cells, never a sleep or a clock, so it competes for CPU, scales
with the processor, and is paid again by every scout. `bench/model_costs.py` measures it, and
[The record](figures/parts.md) has the figures. First guesses were off by up to a factor of two (the radiator cost 4.3 µs,
not 8; the fine pack 34, not 50; acoustics 1.6 ms, not 1), and the sub-step counts were then set by measurement.
A whole vehicle without a costly model takes 19 to 51 µs a step.

The costly packs are FMUs of their own, although a parameter gives the same. A host measures a model with
its default parameters, so a separate file tells placement the truth from the start.

## The heavy pack

Random doubles of one magnitude share their sign and exponent, so they compress. The pack keeps 32-bit
fractions instead, seeded by a serial number so that no two runs share a chunk. Rewriting a third of 50 MB in
every step would take milliseconds, so each step rewrites one of 3,000 slices, and the pack costs 4.2 µs a step.
Every byte feeds the pack's resistance sooner or later, so a snapshot cannot leave any out.

## How the models are written

Each model is one C file, whose struct is both its state and, through one macro a line, its model
description. Saving state is a `memcpy`, and names cannot drift apart between C and XML. The FMI glue is
compiled once for each version. All 32 FMUs build in 1.6 s on 2 cores, so there is no cache to go stale.
Other ways were weighed but not built: PythonFMU would put an interpreter in every worker, and ready-made
binaries would tie the repository to one platform.
