# The figures at 0.6.0, in full

[The manual](../../docs/performance.md) keeps the latest figure of each kind, and says what holds for all of them. These are the same with every run, seed and commit, and with those that it leaves out.
Apart from `exported`, sites, `campaign`, drivers and images, the speeds are from before the fixes of 0.5.0.
