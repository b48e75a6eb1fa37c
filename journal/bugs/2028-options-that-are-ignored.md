# 2028: A key ignores `--cold`, and `/v1` ignores bare keys

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A key that was used again with `--cold` gave the first batch. `POST /v1/batches?no-scouts` ran with scouts, and `?partial` did nothing.

**Cause.** A key was held against two of a submission's three options. `parse_qsl` drops keys with no value, before the check for unknown ones.

**Fix.** All three are compared, and the test fails if `Submit` gains a fourth. Blank values are kept, so such an address is refused.

**Cost.** An address with an empty value, as in `?start=`, is now refused.

**Test.** `test_a_key_is_refused_with_any_other_option`, and the test with curl in `tests/web/test_v1.py`.
