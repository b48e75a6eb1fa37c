# 5604: Sound variants are refused

**Found** by a tester of the fix for [5224](5224-another-model-behind-a-factor.md), which caused it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A variant that swept an event's value was told to give it again. | Only swept parameters counted as given again. | A case's own events and resolutions count too. |
| `W/degC` for `W/K`, or `J/kg/K` for `J/(kg.K)`, passed for another unit. | Only usual names were compared. | Products are compared by their powers and factor. One that can be read in two ways, as `J/kg.K`, equals only itself. |
| `reference` refused a plain limit if it lacked the replaced FMU. | It applied the broker's rule, though it judges nothing. | It ignores checks and figures. Factors and stops change rows, so they still need the old FMU, or to be given again. |

**Cost.** None.

**Tests.** `tests/scenario/read/test_inherited_in_doubt.py`, by this number.
