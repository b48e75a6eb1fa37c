# 2017: An SSP import lost the units and values of elements

**How it showed.** A connector `speed[2]` on an FMI 3.0 array passed 36 km/h on as 36 m/s. Values bound to such elements were left out. Found by a review of 7361b0ec with directed tests.

**Cause.** The importer looked a connector up among whole variables, while a submission also finds parts. The reverse failed alike: `speed` with an index, on a model whose elements are variables of their own.

**Fix.** `Match.find` looks up the name that is written into the scenario, as a submission does. An element takes the unit of its array's connector.
`precedence.py` ranks all the values that reach one variable, whole, by element or under an alias, online as offline. An array's value for a model of scalars is refused, and no longer left out.

Offline, aliases are unknown, so a weak `k[2]` won over a strong `gains` in silence. The submission now refuses a file that sets a part and its array, differently, under two names.
Refusing it in the import would have hit every component with an element and any other array.

**Cost.** A written scenario with such a pair must use one name. The refusal gives it.

**Test.** `tests/scenario/ssp/test_parts_and_aliases.py`.
