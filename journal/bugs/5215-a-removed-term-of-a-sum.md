# 5215: A removed unit stayed in a sum

**Found** by a tester of the clients.

**How it showed.** `remove = "units.heater"` was refused, as a sum still named the heater.

**Cause.** A list of sources was read as one name.

**Fix.** The sum loses that term, with its factor and offset. It goes only if no term is left.

**Cost.** None.

**Test.** `test_a_removed_table_takes_only_its_own_term_from_a_sum`.
