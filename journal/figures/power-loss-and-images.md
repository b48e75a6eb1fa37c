# Power loss and images, on separate machines

**The questions.** One machine cannot answer these, since a killed process's writes stay in the page cache, and all its hosts share one kernel.

1. Do saved steps survive when one broker, or all three, really lose what they have not synced, under load?
2. Does an image restore on another machine?

**The set-up.** Six virtual machines (AMD EPYC, one kernel version): three brokers of one core, each a site; two hosts of eight cores with `images` and an S3 vault; and one for
that vault, a second supplier and the client. Brokers and hosts were 40 ms apart. 24 loops of two units ran 180,000 steps with scouts. One unit of each cannot save its state, and its rows depend on its log.
A power cut killed the machine's programs and dropped its unsynced writes. The brokers' witnesses were removed too, as by a reboot.

| Power cut | Effect |
| --- | --- |
| One broker, for 4 s | The batch never stopped saving for 2 s. |
| All three, for 3 s, twice | Nothing was saved for 6.1 and 5.5 s. |
| One host, for 14 s | Its 12 units were restored from images on the other machine, in 4.6 to 5.2 s, and repeated 870 to 5,600 steps. |

`saved_step` never fell in 1,308 answers. Each of 260 readings in mid-run had every row that had been reported as saved, with the reference's bits, as had all 24 results.

That is one try, with three cuts of brokers. The two hosts had the same CPU and libraries, so it says nothing of unlike machines.
