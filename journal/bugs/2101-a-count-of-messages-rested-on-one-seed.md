# 2101: a test of the brokers' cost rested on one seed's luck

**Fixed, in the test.** It failed when the first capability was added.

**How it showed.** `test_twice_the_brokers_do_about_the_same_for_a_run` found 1.175 times the messages for a run with 24 brokers as with 12. Its limit is 1.15.

**Cause.** The entry `Adopted` shifts every later random draw, and the test counted for 1.2 s of one seed. The ratios of seeds 0 to 5:

| `Adopted` | Ratios | Mean |
| --- | --- | --- |
| Left out | 1.069, 1.100, 1.055, 1.096, 1.131, **1.154** | 1.10 |
| Saved | **1.175**, 1.027, 1.059, 0.964, 1.074, 1.067 | 1.06 |

So the brokers do no more than before, and any change had about one chance in six of failing the test.

**Fix.** The same limit and workload now hold for the mean of seeds 0 to 2. Lines of code are still counted for seed 0 alone.

**Cost.** About 40 s more of CPU in the tests.
