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
