# 3401: A stale index replaced good figures

**Who found it.** A tester (a model) of the archive, by reading. A test on the fake clock confirmed it. It was in no release.

**How it showed.** One of two archives was full while rows expired, so it lost the rows and got no figures. Then the other was away for a while. The report was lost for good.

**Cause.** An archive that failed the roll call was not looked into, and so left no error. The sealed index passed for lost, and the stale one was adopted. That one says that it has rows, so it outranked the good one from then on.

**Fix.** A sealed index counts as lost only once every archive has been listed. That was not enough for a mount that is empty on all brokers, which passes for a new archive. So a version with missing files no longer outranks whole figures, and the good index is taken back.

**Cost.** A batch whose newest index lies only in a dead archive cannot be read until that is back, or out of `broker.toml`.

**Rejected.** Setting `folder.error` for such an archive. Tidying and intake read that too, and must go on beside a dead archive (2006).

**Test.** `test_figures_outlast_a_spell_without_the_only_archive_that_took_them`.
