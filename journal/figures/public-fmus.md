# Figures: public FMUs

A record up to release 0.3.0, with [one later rerun](#rerun-with-confined-models). It is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

118 FMUs were offered to real fleets, with scouts on and with hosts killed, and the results compared with plain FMPy.
Some are versions of one model.

| | FMUs |
| --- | --- |
| Ran, and recovered from a killed host | 99, from 10 named exporters |
| ...with the same bits as FMPy | 89. None differed: 8 have no outputs, and FMPy has no binary for 2 that Convoy built from sources. |
| ...from a snapshot | 30 |
| Also ran coupled, with the same bits | 40, from 9 named exporters, in 14 systems |
| Fail in FMPy too | 2: PythonSlaveWithException, fmi3functiontest |
| Refused by name | 17 |

They are the test data of [OMSimulator](https://github.com/OpenModelica/OMSimulator),
[libcosim](https://github.com/open-simulation-platform/libcosim) and
[Maestro](https://github.com/INTO-CPS-Association/maestro), the examples and test models of
[PythonFMU](https://github.com/NTNU-IHB/PythonFMU), and the [Reference FMUs](https://github.com/modelica/Reference-FMUs).
Those whose names end in `_new2` and `_new3` were built from the Reference FMUs' commit 1258711. None is part of this
repository. The tests build their own FMUs, a PythonFMU model among them.

## Method

In `tests/`, run `python -m fmi.public_fmus coupled FOLDER`, or `alone`. Each figure is from one run at 9d1f2c8, on a
shared 32-core Xeon virtual machine that was busy with other work.

Each row has its own fleet: three brokers, and two suppliers with two hosts each, 20 ms away. All connections in a loop
take one step. A first run of 2,000 steps, or fewer for the slowest model, gives the scouts' figures. In a second,
longer one, the hosts of all units are killed about halfway. Every output of both runs is compared at every step.

- **Steps a round trip** is at most 1 without scouts. **Scout steps** are those spent for each real one.
- **Recovery** lasts from the host's last sign of life until the unit has caught up. About 4 s of it is the wait before a
  host counts as dead.
- Every model is listed in `exact_state`, whatever `convoy qualify` says. A host takes no snapshot while a replay would be
  quicker, so the script makes hosts overrate replays. It repeats a row with more steps if the kill came too late or before the
  first snapshot, and with shorter steps if the model fails in FMPy too.

## Coupled

[`public_systems.toml`](../../tests/fmi/public_systems.toml) has the wiring. Signal sources had finished before the kill.
The kill does not wait for a snapshot here, and a group has one only if all its models can.

| System | FMUs | Exporters | Steps a round trip | Scout steps | Recovery |
| --- | --- | --- | --- | --- | --- |
| DC motor | 3 | Dymola | 36.3 | 7 | replay, 4.2 s |
| Aircraft cooling | 5 | Dymola, Simulink | 4.2 | 24 | replay, 4.1 s |
| Hydraulic valve | 3 | Hopsan, Parker Hannifin | 15.5 | 11 | replay; replay after an unfaithful snapshot (L90LS_UD_OS_OS), 4.3 s |
| Crane | 2 | 20-sim | 11.4 | 14 | replay, 4.3 s |
| Two masses | 2 | 20-sim | 5.9 | 22 | replay, 4.2 s |
| Line follower | 4 | 20-sim, Overture | 58.7 | 1 | replay, 4.4 s |
| Water tank | 2 | Overture | 1.4 | 19 | replay, 4.2 s |
| Quarter truck | 2 | not declared | 25.6 | 12 | replay, 4.3 s |
| Dual mass oscillator | 2 | OpenModelica | 38.0 | 7 | replay, 4.3 s |
| Quarter car, displacements | 3 | OpenModelica | 17.8 | 16 | replay, 4.2 s |
| Quarter car, force | 3 | OpenModelica | 14.9 | 20 | replay, 4.1 s |
| Limited controller | 5 | OpenModelica, Reference FMUs | 26.0 | 11 | replay, 4.2 s |
| Arrays | 1 | Reference FMUs | 1.0 (no gain, so switched off) | 14 | snapshot, 4.2 s |
| Python and Reference | 4 | OpenModelica, PythonFMU, Reference FMUs | 25.0 | 9 | replay, 4.2 s |

The valve L90LS_UD_OS_OS leaves something out of its state, which shows only while it is open. The replay after the restore
exposed that, and the unit was rebuilt from step 0. `convoy qualify` advises against its snapshots.

## Alone

An FMU with a real input and output runs in a weak loop with a lag at the other supplier. That loop is artificial, and many
of these models hardly respond to it, so the gains flatter. The others cannot be in a loop and need no scouts; they take
200,000 steps. A step's cost includes about 0.4 µs for the call from Python.

Of the FMUs that declare state serialisation, 8 crash and 4 give wrong outputs after a restore in a new process.

| FMU | Exporter | FMI | Step (µs) | Against FMPy | Steps a round trip | Scout steps | Recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Body_Block | 20-sim | 2.0 | 4.1 | same bits | 52.1 | 5 | replay, 4.3 s |
| CraneController | 20-sim | 2.0 | 2.3 | same bits | 97.3 | 2 | replay, 4.3 s |
| KnuckleBoomCrane | 20-sim | 2.0 | 2.3 | same bits | 67.2 | 3 | replay, 4.3 s |
| MassSpringDamper1 | 20-sim | 2.0 | 0.6 | same bits | 33.5 | 10 | replay, 4.1 s |
| MassSpringDamper2 | 20-sim | 2.0 | 0.7 | same bits | 5.2 | 23 | replay, 4.1 s |
| Sensor_Block | 20-sim | 2.0 | 50.4 | same bits | 13.1 | 11 | replay, 4.1 s |
| Sensor_Block_01 | 20-sim | 2.0 | 48.3 | same bits | 12.5 | 11 | replay, 4.1 s |
| Sensor_Block_02 | 20-sim | 2.0 | 47.3 | same bits | 11.9 | 11 | replay, 4.0 s |
| sinewave_array | Altair Activate | 3.0 | 1.0 | same bits |  |  | replay, 4.0 s |
| AdaptionUnit | Dymola | 2.0 | 3.0 | same bits | 63.9 | 2 | snapshot, 4.3 s |
| Atmos | Dymola | 2.0 | 5.1 | same bits | 47.2 | 6 | snapshot, 4.2 s |
| Consumer | Dymola | 2.0 | 110.3 | same bits | 21.0 | 8 | replay, 4.4 s (`qualify` sees a restore diverge) |
| ECS_HW | Dymola | 2.0 | 170.6 | same bits | 29.8 | 5 | replay, 4.5 s (`qualify` sees a restore diverge) |
| edrive_mass | Dymola | 2.0 | 5.6 | same bits | 1.5 | 27 | snapshot, 4.2 s |
| emachine_model | Dymola | 2.0 | 13.7 | same bits | 11.0 | 23 | snapshot, 4.3 s |
| FS_OPSC | Dymola | 2.0 | 60,815.1 | same bits | 0.2 | 1 | replay, 5.1 s (`qualify` sees a restore diverge) |
| pump | Dymola | 2.0 | 1.9 | same bits |  |  | replay, 4.1 s |
| sink | Dymola | 2.0 | 10.2 | no outputs |  |  | replay, 4.2 s |
| stimuli_model | Dymola | 2.0 | 0.8 | same bits |  |  | snapshot, 4.2 s |
| FMU_16_auto_interface | Hopsan | 2.0 | 10.6 | same bits | 29.5 | 4 | replay, 4.3 s |
| FMU_16_auto_stimuli | Hopsan | 2.0 | 2.1 | same bits |  |  | replay, 4.2 s |
| FMU_UQ_interface | Hopsan | 2.0 | 36.6 | same bits | 58.7 | 1 | replay, 4.6 s |
| Chassis | not declared | 2.0 | 0.8 | same bits | 37.5 | 8 | replay, 4.3 s (a restore crashes) |
| rollback-end | not declared | 2.0 | 0.9 | no outputs |  |  | replay, 4.1 s |
| vector | not declared | 2.0 | 0.8 | same bits | 22.2 | 15 | replay, 4.2 s |
| watertank-c | not declared | 2.0 | 0.6 | same bits |  |  | replay, 4.1 s |
| Wheel | not declared | 2.0 | 1.6 | same bits | 30.9 | 10 | replay, 4.1 s (a restore crashes) |
| Add | OpenModelica | 2.0 | 1.0 | same bits | 34.2 | 9 | replay, 4.2 s |
| addI | OpenModelica | 2.0 | 1.3 | same bits | 20.9 | 15 | replay, 4.2 s |
| addP | OpenModelica | 2.0 | 1.3 | same bits | 22.1 | 14 | replay, 4.3 s |
| Continuous.Integrator | OpenModelica | 2.0 | 1.1 | same bits | 44.6 | 6 | replay, 4.2 s |
| DualMassOscillator.System1 | OpenModelica | 2.0 | 2.6 | same bits | 32.0 | 10 | replay, 4.3 s |
| DualMassOscillator.System2 | OpenModelica | 2.0 | 2.8 | same bits | 68.1 | 3 | replay, 4.2 s |
| Enum1 | OpenModelica | 2.0 | 0.8 | no outputs |  |  | replay, 4.2 s |
| equationPair.equation1 | OpenModelica | 2.0 | 1.2 | same bits | 39.2 | 8 | replay, 4.3 s |
| equationPair.equation2 | OpenModelica | 2.0 | 1.2 | same bits | 20.7 | 15 | replay, 4.2 s |
| EventTest | OpenModelica | 2.0 | 0.9 | no outputs |  |  | replay, 4.1 s |
| Gain | OpenModelica | 2.0 | 0.9 | same bits | 36.4 | 8 | replay, 4.2 s |
| HelloWorld | OpenModelica | 2.0 | 0.8 | no outputs |  |  | replay, 4.0 s |
| HelloWorldWithInput | OpenModelica | 2.0 | 0.9 | no outputs |  |  | replay, 4.0 s |
| Int1 | OpenModelica | 2.0 | 0.8 | same bits |  |  | replay, 4.1 s |
| Lin2DimODE | OpenModelica | 2.0 | 1.1 | no outputs |  |  | replay, 4.0 s |
| Math.Add | OpenModelica | 2.0 | 1.0 | same bits | 35.3 | 9 | replay, 4.2 s |
| Math.Add3 | OpenModelica | 2.0 | 1.0 | same bits | 33.9 | 9 | replay, 4.2 s |
| Math.Feedback | OpenModelica | 2.0 | 0.9 | same bits | 34.5 | 9 | replay, 4.2 s |
| Math.Gain | OpenModelica | 2.0 | 1.0 | same bits | 37.4 | 9 | replay, 4.1 s |
| Math.Product | OpenModelica | 2.0 | 1.0 | same bits | 94.2 | 2 | replay, 4.1 s |
| nls.cs | OpenModelica | 2.0 | 1.2 | same bits | 9.4 | 30 | replay, 4.2 s |
| Nonlinear.Limiter | OpenModelica | 2.0 | 1.0 | same bits | 35.4 | 8 | replay, 4.2 s |
| P | OpenModelica | 2.0 | 1.8 | same bits | 21.1 | 15 | replay, 4.2 s |
| QuarterCarModel.DisplacementDisplacement.Chassis | OpenModelica | 2.0 | 1.2 | same bits | 36.5 | 8 | replay, 4.2 s |
| QuarterCarModel.DisplacementDisplacement.Wheel | OpenModelica | 2.0 | 1.2 | same bits | 35.5 | 8 | replay, 4.2 s |
| QuarterCarModel.DisplacementForce.Chassis | OpenModelica | 2.0 | 1.8 | same bits | 52.8 | 5 | replay, 4.3 s |
| QuarterCarModel.DisplacementForce.Wheel | OpenModelica | 2.0 | 1.2 | same bits | 3.1 | 26 | replay, 4.1 s |
| replacepulse | OpenModelica | 2.0 | 1.0 | not compared |  |  | replay, 4.0 s |
| Sources.Constant | OpenModelica | 2.0 | 0.8 | same bits |  |  | replay, 4.1 s |
| Sources.ContinuousClock | OpenModelica | 2.0 | 0.8 | same bits |  |  | replay, 4.1 s |
| Sources.Sine | OpenModelica | 2.0 | 0.8 | same bits |  |  | replay, 4.2 s |
| Sources.Step | OpenModelica | 2.0 | 1.2 | same bits |  |  | replay, 4.1 s |
| str_hello_world | OpenModelica | 2.0 | 0.7 | no outputs |  |  | replay, 4.1 s |
| LFRController_Standalone | Overture | 2.0 | 6.9 | same bits | 60.6 | 2 | replay, 4.3 s |
| watertankController-Standalone | Overture | 2.0 | 3.3 | same bits |  |  | replay, 4.0 s |
| WaterTankController_Standalone | Overture | 2.0 | 3.0 | same bits |  |  | replay, 4.1 s |
| L90LS_UD_OS_OS | Parker Hannifin | 2.0 | 4.2 | same bits | 64.3 | 2 | snapshot, 4.2 s (`qualify` sees a restore diverge) |
| PythonSlave | PythonFMU | 2.0 | 3.8 | same bits | 63.3 | 3 | snapshot, 4.5 s |
| PythonSlaveDefaultExperiment | PythonFMU | 2.0 | 1.9 | same bits |  |  | snapshot, 4.1 s |
| PythonSlaveReadFile | PythonFMU | 2.0 | 3.1 | same bits |  |  | replay, 4.2 s |
| PythonSlaveWithDep | PythonFMU | 2.0 | 3.1 | same bits | not measured | not measured | replay, 4.0 s |
| Resistor | PythonFMU | 2.0 | 3.5 | same bits | 34.3 | 8 | snapshot, 4.3 s |
| BouncingBall | Reference FMUs | 2.0 | 0.8 | same bits |  |  | replay, 4.2 s (a restore crashes) |
| BouncingBall3 | Reference FMUs | 3.0 | 1.1 | same bits |  |  | replay, 4.1 s (a restore crashes) |
| BouncingBall_new2 | Reference FMUs | 2.0 | 0.9 | same bits |  |  | snapshot, 4.0 s |
| BouncingBall_new3 | Reference FMUs | 3.0 | 1.4 | same bits |  |  | snapshot, 4.2 s |
| Dahlquist | Reference FMUs | 2.0 | 0.8 | same bits |  |  | replay, 4.0 s (a restore crashes) |
| Dahlquist3 | Reference FMUs | 3.0 | 0.5 | same bits |  |  | replay, 4.1 s (a restore crashes) |
| Dahlquist_new2 | Reference FMUs | 2.0 | 0.5 | same bits |  |  | snapshot, 4.1 s |
| Dahlquist_new3 | Reference FMUs | 3.0 | 0.9 | same bits |  |  | snapshot, 4.1 s |
| Feedthrough | Reference FMUs | 2.0 | 0.9 | same bits | 22.4 | 15 | snapshot, 4.2 s |
| Feedthrough3 | Reference FMUs | 3.0 | 1.3 | same bits | 19.1 | 14 | snapshot, 4.2 s |
| Feedthrough_new2 | Reference FMUs | 2.0 | 1.1 | same bits | 19.1 | 14 | snapshot, 4.2 s |
| Feedthrough_new3 | Reference FMUs | 3.0 | 1.9 | same bits | 16.4 | 13 | snapshot, 4.1 s |
| Resource | Reference FMUs | 2.0 | 0.5 | same bits |  |  | snapshot, 4.1 s |
| Resource3 | Reference FMUs | 3.0 | 0.5 | same bits |  |  | snapshot, 4.1 s |
| Resource_new2 | Reference FMUs | 2.0 | 2.4 | same bits |  |  | snapshot, 4.2 s |
| Resource_new3 | Reference FMUs | 3.0 | 2.3 | same bits |  |  | snapshot, 4.1 s |
| Roberts_new3 | Reference FMUs | 3.0 | 885.2 | same bits |  |  | snapshot, 4.2 s |
| SignalGenerator | Reference FMUs | 3.0 | 1.7 | not compared |  |  | snapshot, 4.2 s |
| Stair | Reference FMUs | 2.0 | 0.5 | same bits |  |  | snapshot, 4.0 s |
| Stair3 | Reference FMUs | 3.0 | 0.5 | same bits |  |  | snapshot, 4.1 s |
| Stair_new2 | Reference FMUs | 2.0 | 0.5 | same bits |  |  | snapshot, 4.0 s |
| Stair_new3 | Reference FMUs | 3.0 | 0.5 | same bits |  |  | snapshot, 4.1 s |
| StateSpace_new3 | Reference FMUs | 3.0 | 2.3 | same bits |  |  | snapshot, 4.1 s |
| VanDerPol | Reference FMUs | 2.0 | 0.6 | same bits |  |  | replay, 4.0 s (a restore crashes) |
| VanDerPol3 | Reference FMUs | 3.0 | 0.6 | same bits |  |  | replay, 4.1 s (a restore crashes) |
| VanDerPol_new2 | Reference FMUs | 2.0 | 0.6 | same bits |  |  | snapshot, 4.1 s |
| VanDerPol_new3 | Reference FMUs | 3.0 | 0.6 | same bits |  |  | snapshot, 4.0 s |
| ECS_SW | Simulink | 2.0 | 0.7 | same bits | 100.4 | 2 | replay, 4.1 s |
| OpenSW_busInput | Simulink | 2.0 | 0.7 | same bits | 88.3 | 2 | replay, 4.2 s |
| StateInitExample | Simulink | 2.0 | 0.5 | same bits |  |  | replay, 4.1 s |

## Refused

Each message also says what to do.

| Why | FMUs |
| --- | --- |
| Model exchange only | ClockedStepBoundary, circuit, nls.me |
| Scheduled execution only | Clocks_new3 |
| No binary for Linux, and no sources | FMU_16_aero_interface, FMU_16_aero_stimuli, FMU_16_interface, FMU_16_stimuli, pump_mocked, sink_mocked |
| FMI 1.0 | identity |
| An input clock that the importer must tick | periodic_clock |
| The library is not named after the `modelIdentifier` | rollback-test, singlewatertank-20sim, threewatertank1, threewatertank2, watertankcontroller-c |

## Rerun with confined models

At `bc8a82f`, the loader's flags had changed, instances were confined, many had a process of their own, and every run was computed twice.
All 118 FMUs were offered again, on three cores of a busy machine, so no speeds are recorded. None had other bits than FMPy, and none was
newly refused.

| As | FMUs | Ran and recovered | FMPy's bits | Not compared | From a snapshot, in further runs |
| --- | --- | --- | --- | --- | --- |
| root | 118 | 99 | 89 | 8 without outputs, 2 built from sources | 12 |
| an ordinary user | 30 | 30 | 28 | 2 built from sources | 4 |
| the same, with `unshare` refused | 30 | 30 | 28 | 2 built from sources | 4 |

The same 17 were refused. All 14 coupled systems gave FMPy's bits, before and after their hosts were killed, and recovered by replay.

The coupled systems and six single FMUs went through `fmi.public_fmus`. To save time, the others shared fleets, up to twelve at once, with
that script's wiring and comparison: one broker, and one host for each supplier, which was killed and started again. An FMU in a loop took
200 steps with scouts, and then 500 without them, with the kill. The others took 200,000 steps, with the kill. The sample has models of
every named exporter. Only some of the 30 FMUs that can recover from a snapshot were made to.

| FMU | What it does | At `86f7b32` |
| --- | --- | --- |
| fmi3functiontest | It fails while initialising. Its run stalls with that reason while hosts are tried, as for a busy licence server. | The same |
| PythonSlaveWithException | Its run fails at step 1, as in FMPy. | The same |
| SignalGenerator | It runs with its own fixed step of 0.1 s. With shorter ones, its run fails at step 2: it "lost track of the time". | The same |
| PythonSlaveWithDep | Its loop reaches a NaN at step 265, in FMPy too. With a tenth of the step it has FMPy's bits. | Not run |

The rerun found [bug 260](../bugs/260-a-finished-loop-showed-no-pace.md), in the status only. It also found two faults in the script, both
older than `86f7b32` and now mended: it chose steps that models with a fixed inner step refuse, and it no longer made hosts take snapshots.

## Rerun with the new rule for Python's libraries

The FMUs were run at `fa5b708`, and again with the rule of [bug 12](../bugs/012-symbols-taken-from-the-process.md) for Python models added to it. They shared fleets as above, on three crowded cores.
None had other bits than FMPy, none newly failed or stalled, and the same 17 were refused. All 14 coupled systems gave FMPy's bits both times, before and after their hosts were killed.

| Code | As | FMUs | Ran | FMPy's bits | Not compared | Recovered | ...from a snapshot |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fa5b708` | root | 115 | 98 | 88 | 10 | 69 | 11 |
| | an ordinary user | 30 | 30 | 28 | 2 | 20 | 6 |
| | the same, with `unshare` refused | 30 | 30 | 28 | 2 | 20 | 6 |
| With the rule | root | 118 | 99 | 89 | 10 | 98 | 19 |
| | an ordinary user | 30 | 30 | 28 | 2 | 30 | 7 |
| | the same, with `unshare` refused | 30 | 30 | 28 | 2 | 30 | 7 |

FMUs in a loop took 1,000 steps in the run with the kill. In the first round they shared fleets with those outside a loop, which needed no recovery: the kill waited for the slowest loop.
In the second round the two kinds had separate fleets, and only FS_OPSC needed none. It ran only in that round, as did PythonSlaveWithException and fmi3functiontest, which fail and stall as before.

At `799a684`, after the rule's change for versions and [bug 480](../bugs/480-a-leftover-in-the-hosts-tmp.md), the five Python models that finish and three others were run in all three ways. All had FMPy's bits, and recovered.

With the fixes of [bugs 481 to 487](../bugs/481-libcs-variables-without-extern.md), 32 FMUs were run as root, all six Python models among them. 29 had FMPy's bits, and the 2 built from sources ran; all 31 recovered.
PythonSlaveWithException failed at step 1, as before. Eight of them were also run as an ordinary user under Debian's Python, with FMPy's bits.

With the fix of [bug 488](../bugs/488-libc-before-an-indirect-library.md), the 31 of those that finish were run as root. 29 had FMPy's bits, the other 2 ran, and all recovered.

All 118 were run as root at `1596532`, and again with the fixes of [bug 622](../bugs/622-a-plugin-shared-nothing.md) and its neighbours, before those were merged. Both times 99 ran and recovered, none had other bits than FMPy,
the same 17 were refused, and the same two failed or stalled. The 14 coupled systems gave FMPy's bits at `1596532`, and were not run again.
At `9b28d01`, 12 FMUs had FMPy's bits and recovered, as an ordinary user and again with `unshare` refused.

## SSP systems, against other tools

`journal/experiments/ssp_peers.py SYSTEM...` imports a system, runs it on a fleet for 1,000 steps of 0.1 ms, and compares every
floating-point output with other tools' runs of the same files. A difference is a share of the signal's largest value. The
systems are those with Linux FMUs in the test data of libcosim (`52cc8251`), OMSimulator (`2940ef11`) and Ecos (`cdfdeb2`).
The tools are OMSimulator 2.1.3, libcosimpy 0.0.6, ecospy 0.7.2 and FMPy 0.3.32. None of them reads all these files.
The results are as of `f53021f`.

| System | It has | Result |
| --- | --- | --- |
| Crane, as `.ssp` and `.ssd` | A stiff loop, parameters | Within 5e-9 of libcosim and 9e-8 of Ecos. OMSimulator and FMPy run it without its parameters. |
| `import_export_parameters` 1 to 3, `toplevelparameter` 1 and 2 | Bindings at several levels, `.ssv` files | The same bits as OMSimulator. Most of their outputs are 0. |
| `LinearTransformation` | SSP 2.0, a transformed connection | The same bits as libcosim. |
| `LinearTransformation3` | SSP 2.0, a transforming `.ssm` | The output that OMSimulator 3's own test expects. None of the four applies the mapping. |
| `dcmotor` | SSP 2.0, a nested system | Within 1.5% of OMSimulator, which integrates the inner system as one. |
| `embrace`, `embrace_TwoConf` | An aircraft's cooling: five FMUs, an `.ssm`, an enumeration | The mapped pipe lengths that OMSimulator 3's own tests expect, to the last digit. Transients differ from OMSimulator by up to 13%. |
| `embrace` without its bindings and its enumeration, so that libcosim reads it | | Within 1.1e-4 of libcosim, 1.3% of Ecos and 12% of OMSimulator. |
| `acvs_compositeModel`, `quarter-truck` | Eight FMUs in nested systems; FMUs built from sources | They run here, and in none of the four. |

libcosim steps as Convoy does. OMSimulator passes values through models with direct feedthrough within a step, so expect
other transients from a system that has such a loop.

## After the loader's last change

At `040c837`, a tester (a model) ran 155 FMUs from the same five repositories and 14 coupled systems by `convoy reference`, for at most 500 steps. As at `dd07e3c`, 39 were refused and 4 failed.
The other 112 and the systems had that commit's bits, and so they had on fleets as root, with and without namespaces. No host was killed. Seven of Maestro's files were not at hand.
On crowded cores, `reference` lost the closing lines of Wheel's log in about half of all tries, at both commits. That was not traced.

## Recount with images

At `12a5c637`, `alone` ran 129 files from the test data of OMSimulator, libcosim, Ecos and Maestro, six fleets at once on four overloaded cores. Wine was off.

| | FMUs |
| --- | --- |
| Ran, and recovered from a killed host | 98 |
| ...from an image | 97, all within 7 s but for one that took 13.6. KnuckleBoomCrane replayed, though its probe finds it contained. Neither was traced. |
| ...with FMPy's bits | 83. None differed: 7 have no outputs, and FMPy failed on 8. |
| Fail in FMPy too | 2: GATestController fails its run. LFRController's Java program does not start, so FMPy hangs and its run stalls. |
| Refused by name | 29 |

For 500 steps of each alone, `convoy reference` gave 0.5.0's digest for 97 of the 98; 0.5.0 refuses periodic_clock. None was taken for a model that does not repeat itself.
