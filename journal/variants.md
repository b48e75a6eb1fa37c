# Variants without copies

A sweep's file could replace only a few of its base's keys, so a variant with another connection or event was a copy of the whole vehicle.

`scenario/read/overlay.py` now changes the parsed TOML document, before it is checked. A file with `base` and `--set` both become a list of keys and values.
The brokers get ordinary scenarios, so no plan or message changed, and `--key` compares the effect of `--set` with no code of its own.

| Choice | Why |
| --- | --- |
| Merge documents, not structs | A struct cannot tell a key that was left out from its default. |
| `remove = [...]`, not `KEY = false` | TOML has no null, and `false` is a parameter's value. |
| Connections go by `to`, events by `name` | Positions shift when the base is edited. |
| An entry with its `signal`, `from` or `input` replaces; any other amends | Checks beside `base` already replaced whole, and must keep their verdicts. |
| A parameter follows a constant by the text `"constants.NAME"` | A table such as `{ from = ... }` already means a dotted parameter's name. The cost: a String parameter with exactly the name of an existing constant changes meaning. |

Reading a grid of 100,000 cases of a small vehicle, one run each, side by side on four shared cores:

| Grid | Seconds |
| --- | --- |
| Two parameters | 5.4 |
| The same with `--set` (applied once a file) | 5.0 |
| 1,000 values of a constant that feeds a parameter, by 100 of a parameter | 7.0 |
| That constant by 100 values of an event, so that no two cases share their checks | 14.0 |

The brokers' time was not measured. They resolve in full each case that differs in an event or a constant.
