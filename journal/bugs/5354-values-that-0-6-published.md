# 5354: Values that 0.6.0 published stay stored (open)

**Found** by a review of the journal, which had admitted it.

**How it shows.** A supplier hides a parameter's value. The brokers' old records and old plans still have it.

**Cause.** 0.6.0 published all values, and logs are never rewritten: see [private values](../private-values.md).

**Fix.** None yet. Customers may have read them already.

**Test.** None.
