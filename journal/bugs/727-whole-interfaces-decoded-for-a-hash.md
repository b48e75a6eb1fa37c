# 727. A broker decoded whole interfaces four times a second, to read their hashes

**How it showed.** A supplier had 24 FMUs of 20,000 outputs, and overwrote each with its first half, as a broken upload would. The broker then stayed at 90% of a core,
and another supplier's tiny run could not be submitted: "it is silent". Copying in 24 sound new builds did the same while they were being prepared.
That breaks the promise that other runs are accepted while one supplier is in trouble. Found by a tester (a model), in trying the fix of [660](660-an-offer-is-kept-decoded.md). It is older than that fix.

**Cause.** `Catalogue.versions` compares builds while a model has a stand-in, a returning build or only draining hosts. For each comparison it decoded the whole
interface to read `sha256`. The directory's master calls it for every model four times a second, and so does each list of models and each submission.

**Fix.** The catalogue reads a version's hash once, with a struct that skips all other fields, and keeps it while the version is on offer or remembered.

**Measured,** once each, with all nodes on one core:

| | Before | After |
| --- | --- | --- |
| One broker, after the broken upload: its CPU with no run | 90% | 7%, as before the upload |
| The same: a list of batches | 4.9 s | 2 ms |
| The same: the other supplier's run | not submitted | 0.7 s |
| Three brokers, while sound builds are prepared: the other supplier's runs | 41 s, 18 s, then not submitted | all 8 succeed, in 0.8 to 25 s |
| The same: the longest stall of a broker's loop | 4.8 s | 1.1 s |

**Cost.** One short string for each version that was compared.

**What remains.** While wide builds are prepared, those runs still take longer than their usual 1.7 s. The host shares the core, and the brokers decode and judge
every offer that it sends meanwhile. The same files under new names, with no stand-in, slowed them to 14 s before the fix. How the time divides was not measured.

**Tests.** In `tests/broker/directory/test_catalogue.py`, `test_a_versions_build_is_read_once_and_without_its_variables` counts decodes in each of the three cases: 20 to 40 without the fix, and at most 2 with it.
`test_a_version_is_not_kept_for_its_build_once_it_is_forgotten` guards the new table's size.
