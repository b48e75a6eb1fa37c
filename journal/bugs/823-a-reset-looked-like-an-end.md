# 823: an answer that a forwarded server broke off looked whole

**Fixed before 0.6.0.** The forwarder turned a reset into an orderly end, so a model that reads to the end took a part for all. It now resets the model's connection too.

**Test.** `test_an_answer_that_its_server_breaks_off_does_not_look_whole` in `tests/host/sandbox/test_ports_under_faults.py`.
