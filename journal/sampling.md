# Drawing a sweep's cases

## The problem

A Monte Carlo or sensitivity study needs up to 100,000 cases. A script could write them as a sheet, but then the distributions and the seed are in no file that a colleague can read.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who draws? | The client, as it reads the file. Brokers get plain values, and store them in each plan. | The broker, from the seed: less to send, but a rerun would depend on its SciPy, and 100,000 cases pack to only 8 MB. |
| How? | One point in the unit cube for each case, from NumPy or `scipy.stats.qmc`, through each distribution's quantile function. So three methods and seven distributions share one path. | Each distribution's own generator, which cannot take Sobol points. |
| Syntax | `{ distribution = "normal", mean = 25, sd = 8 }` | `{ normal = [25, 8] }`: nothing says whether 8 is a variance, and TOML cannot tell it from a parameter named `normal`. |
| A log-normal's numbers | The value's own mean and sd, which have its unit. | Its logarithm's, whose meaning changes with the unit. |
| Bounds of a normal | The quantiles are squeezed between them. | Clipping piles cases on the bound. Drawing again breaks a hypercube. |
| Rounding | None. | Nine digits would read better, but ruin a narrow range far from 0. |

Correlated values and Saltelli's design are not built. A sheet of cases can hold either.

## Speed

Reading the campaign example's 100,000 cases, on one core:

| | Seconds |
| --- | --- |
| Each case built and checked whole, as before | 9.7 |
| Cases that differ only in parameters share the rest | 5.7 |
| And with the garbage collector held off, as the commands nearly do | 1.7 |

The guess was that drawing would matter. It is under 0.1 s, apart from importing SciPy, which only a file with a sample pays.
