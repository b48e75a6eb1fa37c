# 2280: An export into a folder replaces a user's own file (K42)

**Who found it.** A review of 7361b0ec, by reading. A test confirmed it.

**How it showed.** `convoy results -o . --format csv`, for a run named `cycle`, replaced the `cycle.csv` that held the user's drive cycle.

**Cause.** A like-named file with no manifest was treated as `-o FILE` would treat it. But the user had not named that file.

**Fix.** The export is refused before anything is written. Writing `cycle~2.csv` instead was rejected: a script would go on to read `cycle.csv` as the result, and that may be last night's CSV without its manifest.

**Cost.** Whoever deletes manifests must also delete their CSV files before exporting there again.

**Test.** `test_a_users_own_file_is_not_replaced`.
