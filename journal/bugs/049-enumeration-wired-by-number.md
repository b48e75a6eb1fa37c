# 49: enumerations were wired by number

**How it showed.** A lever said "reverse", and the gearbox got "drive".
Found by the directed tests of 0.4.0.

**Cause.** An input had to know its output's numbers, but their names were not compared.

**Fix.** `scenario/enumerations.py` compares them, for connections and for a check's `minus`. `factor = 1` or a `map` settles it, but a `map` must cover every name that has moved.

**Cost.** Enumerations that agree in meaning but not in names, as `P` and `park`, need `factor = 1`.

**Test.** The last test of `tests/scenario/resolve/test_declarations.py`.
