# 761. An undone generation can have the higher number (open)

**How it shows.** Found by reasoning, and shown on a simulated cluster. Two losses are accepted. Whole machines are then restored to before both, and that loss is accepted with no receipt from the time between.
A store from that time now outranks the present ones. Brokers that serve ignore it, so it is not refilled. One that reboots or loses its majority sets its own store aside, and keeps the file.

**Cause.** Nothing that knew the undone number was there to be asked.

**Not built.** Letting whichever side serves win. A lone restored broker with one replica can serve too, and would then displace a cluster whose higher number is right.

**Test.** `test_brokers_that_serve_keep_their_stores_beside_an_undone_one_with_a_higher_number` in `tests/broker/restore/test_generations.py` is expected to fail with a reboot.
