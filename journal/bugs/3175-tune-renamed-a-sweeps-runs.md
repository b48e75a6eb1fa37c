# 3175: A tuned sweep's runs could have other names

**How it showed.** A tester of the answers tuned a grid over `summer/wltp.csv` and `winter/wltp.csv`. `compare` paired none of the tuned runs with the untuned.

**Cause.** Like-named files are told apart by a hash of the path as written, and `tune` rewrites the paths. A path with a backslash is in the name whole.

**Fix.** For such a grid, the tuned file has `sweep.named_as`, which gives each new path the old one. A hash that does not depend on the folder would need no key, but would rename the runs of every such sweep that users already have.

**Cost.** One more key in scenario files, which earlier releases refuse. Files that were tuned before keep their names.

**Test.** `test_a_written_grid_keeps_its_runs_names` in `tests/client/tuning/test_what_is_compared.py`.
