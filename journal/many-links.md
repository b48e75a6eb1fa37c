# Lockstep with many brokers and hosts

## The problem

Ten exact nights on 21 brokers and 56 hosts took 17 ms of CPU a step, against 2.8 with 3 brokers and one host a supplier.
One machine shows the same: 100 runs on 6 brokers and 42 hosts take 6.1 ms. Frames are most of that, at 11 for each step.

## Home hosts

Only the first 512 runs of a batch are dealt to hosts, and only for 60 s. Any other went to the emptiest host, so each broker had a few runs on every link.
Now each broker has a share of each supplier's hosts, by name and cores, and starts its runs there unless the hosts' reports show them much fuller.

## Reviews

A calm run is recalled every 5 s, and its second copies' answers are heard and saved half a second later, with no recall.
