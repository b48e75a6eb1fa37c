# 5273: The retention or the archivist dropped the logs that a successor needed

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** The successor failed, saying that its predecessor had been deleted.

**Cause.** The retention never looked for successors. The archivist looked, and then waited for the very end that `give-up` brings.

**Fix.** The directory voids either entry while a successor is under way. A field of the entry asks for that, so that those of 0.7.0, whose logs are gone, keep their effect.

**Cost.** A batch outstays its retention until its successors have ended.

**Test.** `test_the_retention_spares_the_rows_that_a_successor_waits_for` and the next in `tests/broker/restore/test_successors.py`.
