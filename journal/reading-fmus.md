# Reading FMUs by the standard

Seven small FMUs, each legal by the standards' text, finished with wrong rows and no message. A gear lever moved from 1 to 3
and the gearbox stayed in 1. 20 °C reached an input in kelvin as 20. A model in milliseconds lived a thousandth of its run.
We had tested against FMPy, so whatever FMPy missed, the tests agreed with.

## Our own reader

Reading FMPy 0.3.32's reader beside the schemas showed that the lost unit was one of many:

| The schemas allow | FMPy |
| --- | --- |
| a comment first in a `SimpleType` | takes the comment for the type |
| `" true "`, with spaces | compares it with `true` and `1` |
| a `ClockType` | skips it, then rejects the clock for its undefined type |
| any white space between dependencies | splits at single spaces |
| `platform`, `compiler`, `compilerOptions` and `Library` in a build description | drops them |
| a build description in FMI 2.0.4 and later | does not look for it |

We could have cleaned the XML before FMPy saw it. That mends the first two rows, and we already read the XML a second
time for three attributes that FMPy drops. A reader of only what Convoy uses is about 150 lines on lxml, and cannot reject a model for
a part that Convoy never needs. On the 15 FMUs of the OpenModelica vehicles it gives the same interfaces as before. The checker keeps
FMPy, as a second opinion.

## Events

FMI 3.0 lists four causes for entering event mode, and we knew one: the model asks. An input clock is never due, since
periodic ones are refused and triggered ones cannot be wired. That left discrete inputs and time events.

- Entering event mode before every step would need no memory, but a model that counts its events would count steps. So the
  loop keeps the last inputs. They and the next event's time are in a snapshot, only for groups that use events, so that other
  snapshots stay readable.
- A continuous input also jumps at each step, but declares that it does not mean to. It is no event.
- Cutting a step at a time event is exact, but illegal for a model that needs equal steps. The standard lets the event be
  late, so there it waits for the step's end.
- `0.7 + 0.1` is below `0.8`. A model that compares strictly then ignores its event, and takes it a step late. So the last
  part of a step is stretched by a last bit where that reaches the event.

## Timing

Our first plan was to refuse every step that is no multiple of `fixedInternalStepSize`. But a controller that ticks every
0.1 s in a run of 0.01 s is ordinary, and holding its outputs is right. What goes wrong is a model that takes a whole step for
each call, and `lastSuccessfulTime` shows that. So the reported time is watched, for multiples too, and only steps that fit
neither way are refused.

A declared start time is a suggestion, and a scenario's meaning fixes time 0. Obeying it unasked would change runs that are
right today, so it is mentioned.

## Instance names

A hash of the unit's name would be unique with no knowledge of the run, but would rename `front-left`, and a model may seed
its noise from its name. Numbering only the later of two names that collide changes nothing that worked.

## Variables and calls in full

| Kind | Treatment |
| --- | --- |
| Numbers, Booleans and enumerations | Keep their type and their bits. |
| Strings and binaries | An input or output holds up to 256 bytes (the policy's `text_bytes`). A longer output fails the run if it is connected or kept. |
| Arrays | Have the size that their structural parameters give, up to 4,194,304 cells of 8 bytes. |
| Aliases | Each name is published, FMI 3.0's after the other variables. An input or a parameter is [one variable](../docs/scenarios.md#parameters) under all its names, and takes one connection. |
| Tunable parameters | Can be connected like inputs. They are set again when they change. A value outside the declared `min` and `max`, or that is no item of the enumeration, fails the run before the model sees it, during initialisation too. |
| Outputs and local variables with `initial` = `exact` or `approx` | Their start values count as parameters. A local one is published only if the [policy](../docs/supplier.md#policy) names it. |
| Clocks, clocked variables and other local variables | Are not published. |

1. Instantiate, with logging off. The instance's name is the unit's, cut to 64 characters, with `_` for all but ASCII
   letters and digits. Later units that would get the same name have `-2`, `-3` and so on added.
2. Set the structural parameters in configuration mode, then the other parameters. For FMI 2.0, call
   `SetupExperiment` and set them again, as some models reset them there. A model may refuse the second time.
3. Enter initialisation mode, and set the inputs that have a value in `parameters`. Exchange initial values, and leave it.
   A model that fails here [gets further attempts](../docs/scenarios.md#models-that-start-with-difficulty), each with a new instance.
4. [For each step](../docs/scenarios.md#what-a-scenario-means): set the connected inputs, call `DoStep`, and read every output.

Times are passed in the unit of the model's independent variable. A unit's step must be a whole multiple or a whole fraction of
any `fixedInternalStepSize`. Such a model fails the run if the time that it reports drifts from the time asked for. `check` and
`submit` mention a fraction, and a `DefaultExperiment` that does not start at 0.

A model that cannot vary its steps, and has a `stepSize` there, declares one fixed step. Any other is refused, unless it is a multiple of
its `fixedInternalStepSize`, or the unit has `any_step = true`.

An FMI 3.0 model with clocks gets event mode:

- before a step, if a discrete input or a tunable parameter has changed. These are set only in event mode;
- before each step that starts at a periodic input clock's shift plus a multiple of its interval. Its inputs are set, and the clock ticks.
  A step that would leave ticks in between is refused;
- after a step in which it asked for it;
- at its `nextEventTime`. The step is taken in parts if it declares `canHandleVariableCommunicationStepSize`; otherwise
  the event waits for the step's end;
- again, for as long as it names a further time that is due already, at its start too. A time that it names twice in a row
  gets one event.

Early return is not allowed; a model that returns early all the same is given the rest of its step.

An FMI 2.0 step that answers Pending is asked for its status until it is done.

A NaN in any output fails the run, as does an Error, Fatal or Discard that a second instance repeats. So does a request to end the simulation, unless the unit has
`may_end`, or it comes in the run's last step and the model reports no time short of that step's end.

Each unit is [computed twice](../docs/architecture.md#computing-twice), by two instances, and the run fails if their outputs differ. Log messages stay on the host.
