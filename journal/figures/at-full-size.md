# 0.6.0 at full size, on separate machines

## The questions

Each was written before its machines were started.

| Question | What one machine has said | The fewest cores that answer it |
| --- | --- | --- |
| 0. Do the scripts work there, and what does each party's CPU come to in a pilot? | They work on loopback. A fleet's CPU includes its relay, and no real network. | 36: two for each supplier and site |
| 1. Does `hard` finish in 5 minutes, and what limits it? What do a lost site, 5% of the hosts, and 0.5% loss with jitter cost its slowest run? | 0.4.0 took 8.2 minutes on 240 cores, computing once. Small nights now take about the CPU of 0.5.0. Under 40 runs, a lost site pauses runs for 2.8 s at most. | 256, as the target names them |
| 2. Does `campaign` keep a pace of 100,000 runs in 30 minutes, through the loss of a site? | 100,000 tiny runs are accepted, and cost the brokers the same however many wait. A few hundred `campaign` runs fill a machine. | 256, as the target names them |
| 3. Do 400 tuned `exported` vehicles finish in 20 minutes? | Three made 22 to 26 steps a round trip, and 1.1 to 1.3 wired exactly. No batch has run. | 256, after a pilot on 36 |
| 4. Do 96 brokers hold 1,000 hosts, idle under 0.15 cores, and finish 6.5 times the runs of 12? | 30 brokers, of which one had the hosts, used up to 0.077 cores. 48 never finished their handshakes. | 96 for brokers, and about 128 for the hosts' memory |
| 5. The first try at 4 never settled. Does it once a host weighs like words of all brokers only once, and hosts start over a minute? | Nothing more: the fault needs that many links. | The same 212 |
| 6. The check of 2 ran out of time. Are a campaign's rows right through the loss of a site, and which request was slow? | Rows were right when brokers were killed. | 34 |
| 7. It did not. With 56 hosts, what does one of 96 idle brokers cost, and how do runs a second grow from 12? | The directory admits all runs, and nobody has measured its limit. | The same 212 |
| 8. Every broker proposes every new host's terms. Do 96 hold 1,008 hosts once they share that work? | In a simulated cluster of three, it cuts the entries to about a third. | The same 212 |
