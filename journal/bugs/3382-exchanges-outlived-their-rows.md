# 3382: A run's initial values outlived its rows

**Who found it.** A tester (a model) of the fixes to readers and to `host replay`.

**How it showed.** After the rows had expired, `exchange-*.zip` stayed in the archive.

**Cause.** The fix of 2425 dropped that part from the index, but tidying knew only files of rows.

**Fix.** Such a file is removed once no sealed index needs it.

**Cost.** None.

**Test.** `test_an_exchange_expires_with_the_rows`.
