# 2057: Slow transfers hold up everybody

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** Two stalled uploads held up a colleague's post for 119 s. Large downloads held up a tiny report for 117 s, and some got no answer.

**Cause.** A company's lock was held while a body arrived, one lock served all files, and the time limit cut the connection.

**Fix.** Forms arrive side by side, up to 320 MiB a company, and then get 429. Only parsing takes turns. Reports take no turn, and results of up to 16 MiB have their own. A download that has waited a minute gets 503, as does any request that runs out of time.

**Cost.** A company's forms can take four times the memory. The analyst may have 64 threads, not 16, as a waiting download holds one.

**Test.** `tests/web/test_front.py`, `tests/web/test_downloads.py` and `test_a_request_that_runs_out_of_time_is_told_so`.
