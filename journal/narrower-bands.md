# Values that no band may blur

**The problem.** Models compare some inputs and do not only compute with them. A band turned gear 3 into 2.9988 ([5400](bugs/5400-a-band-shifted-an-undeclared-gear.md)),
and took a command that rested on its limit past it ([5401](bugs/5401-a-band-passed-a-limit.md)). Version 4 narrows the bands, by rules that depend only on values and the models' files.

| Option | Verdict |
| --- | --- |
| No band where an end is declared discrete | In, as [5063](bugs/5063-a-band-shifted-a-gear.md). Many exports do not declare it. |
| Exact while a signal has the bits of its row before | Misses the first step in each gear, and would make every sampled signal exact. Not built. |
| **A whole number is exact** | Chosen. It needs no history, and also keeps a speed of 0 at 0. An undeclared ratio such as 3.55 still has a band. |
| Keep inputs within the signal's range so far | A temperature that climbs is always at its extreme, so half of all guesses would be refused. Not built. |
| **No input passes its own `min` or `max`, unless its signal does** | Chosen. The plan finds the limits in the signal's unit by halving, as undoing a factor can miss by a last bit. |
| **A failure counts only on its step's exact inputs** | Chosen, for limits that only the model knows. It cannot help a model that passes such a limit in silence. |

Steps a round of three `exported` vehicles, by [within_rounds.py](experiments/within_rounds.py) with `-n 6000`. Any change of bits moves such a figure by several percent.

| | City | Touring | Nordic |
| --- | --- | --- | --- |
| Version 3, before 5063 | 90.9 | 93.8 | 93.8 |
| **Version 4** | 92.3 | 78.9 | 88.2 |
| That, and guesses also stay at a signal's extremes | 89.6 | 72.3 | 84.5 |
| The row above, with bands on discrete signals | 85.7 | 89.6 | 92.3 |
| That row, with bands on whole numbers instead | 88.2 | 83.3 | 90.9 |
| That row, with linear corrections of whole numbers and extremes instead | 33.9 | 77.9 | 95.2 |

We expected guesses that stay at extremes to help all saturated signals. They helped only a toy that fails past an undeclared limit, from 29 steps a round to 39, against 100 with the limit declared. They were taken out.
