# The fleet's relay

## The problem

A fleet needs each supplier's delay and bandwidth, and silent cuts, without root. It must carry 200,000 small
packets and 500 MB a second over 3,000 connections, or benchmarks would measure the relay.

| Option | Why, or why not |
| --- | --- |
| netem in network namespaces | The truest, but needs privileges that `make demo` cannot assume. |
| Delay inside the nodes | They would no longer run the production code. |
| A forwarded port for each pair | Brokers tell hosts their addresses, which would then be false for each host in another way. |
| An HTTP CONNECT proxy | Chosen. One port, true addresses, the user name says who dials, and every test exercises the proxy path. |

Python sets connections up, and C threads carry the bytes. Cuts and counters lie in a shared mapped file, so
a cut holds when the command returns, and there is no control protocol.

A limited line reads only what it has room for, with small receive buffers. If it read eagerly, the queue
would build up in the relay, where a step cannot overtake bulk, and the fleet would hide what
`TCP_NOTSENT_LOWAT` gains (see transport.md).

## Waking up is the cost

`python bench/relay.py`, on an idle 32-core AMD EPYC virtual machine, medians of three runs: 14 suppliers,
3,000 connections, 200 B packets, 300,000 a second offered. The last column is the excess on a 20 ms round
trip beside 100 busy connections.

| Version | Packets/s | Cores | Excess |
| --- | --- | --- | --- |
| Wake for each packet, 4 threads a supplier | 204,000 | 7.9 | not measured |
| A busy line naps 0.4 ms, a thread for 16 hosts | 268,000 | 4.3 | 0.78 ms |
| Naps of 0.3 ms, crediting the time really slept, a thread for 10 hosts | 275,000 | 4.2 | 0.47 ms |

The first version met the target, but took a quarter of the machine from the system under test. The wrong guess
was that system calls would be the cost, and more threads the cure: one supplier on 4 threads carried more
(272,000 a second on 3.2 cores) than 14 on 56, because each wake-up found more to do. So a busy line with at
least 5 ms each way now works in rounds, and takes half a nap off the delay at each end. An idle line still wakes
for each packet. The second version credited the nap that it asked for, but a nap always runs over.
