# 761. An undone generation can have the higher number (open in part)

**How it shows.** Found by reasoning, and shown on a simulated cluster. Two losses are accepted. Whole machines are then restored to before both, and that loss is accepted with no receipt from the time between.
A store from that time now outranks the present ones. Brokers that serve ignore it, so it is not refilled. One that rebooted or lost its majority set its own store aside. A tester found that one restart so took every sound store with it, and all halted.

**Fixed in part.** Where histories have parted, a store yields only to one that serves, or once its own broker has seen that number on a receipt or in its file `generation`.

**Left.** An emptied broker that hears the undone store first joins it. If those make a majority, the others set their stores aside, and all halt. The files stay, but an override would keep the undone history.

**Cause.** Nothing that knew the undone number was there to be asked.

**Not built.** Letting whichever side serves win. A lone restored broker with one replica can serve too, and would then displace a cluster whose higher number is right.

**Test.** `test_brokers_keep_their_stores_beside_an_undone_one_with_a_higher_number` in `tests/broker/restore/test_generations.py` is expected to fail with an emptied broker.
