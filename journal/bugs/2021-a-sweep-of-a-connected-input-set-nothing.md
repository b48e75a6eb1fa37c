# 2021: A sweep of a connected input set nothing

**How it showed.** A constant of 20 °C fed `a.u`, and a grid swept `a.u` to 60 °C. The report listed 60 °C as passing a limit of 45. Only `submit` had a note. Found by a review of 7361b0ec with directed tests.

**Cause.** Any input took a value in `parameters`. A connection replaces that before row 0.

**Fix.** `scenario/resolve/first_guesses.py` judges each value by what feeds its variable, under any alias, whole or by element.

| It is fed by | A sweep's value | A file's or code's value |
| --- | --- | --- |
| A constant or a table | Refused, unless it is the first value fed | The same |
| A unit outside its loop | Refused | A first guess |
| A unit of its loop | A first guess | A first guess |
| An event that sets it in every step | Refused | Its value in row 0 |

Reports name a first guess `a.u (connected: first guess)`, so it never passes for the input's value. A swept constant or table file is refused if each of its connections has `factor = 0` or lies under such an event.
The short cut for a sweep's later cases now leaves connected inputs to the full resolver. Without that, 20 and then 60 passed, as the first case does.

**Options rejected.** Refusing every value of a connected input: a guess picks a loop's fixed point, and a model may fail in its setup without a sound start value, which no late start cures.
That is also why the first value fed stays allowed. Refusing swept guesses in loops: they can have an effect.

**Cost.** Such files are now refused, and so is `rerun --current-models` of their runs. A plain rerun is not. Plans gain `Stated.guesses`, which only names columns, so runs stored earlier keep the plain name.
A sweep of first guesses resolves each case in full.

**Test.** `tests/scenario/resolve/test_first_guesses.py`.
