# Losses that no broker can see

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

A review of 7361b0ec listed three caveats as losses (K11, K12, K43), to be fixed or shown to have no fix. A broker acts on its disks and on the messages that reach it.
So where two histories give it the same of both, and one of them obliges it to serve, no code can make it halt in the other. Each argument below names the two histories.

## K11: whole machines are restored, and nobody who knows better is up

Restored *disks* do show: the witnesses in memory are gone, so the brokers wait until most hosts have dialled and shown their receipts. Two cases are left.

| Case | It is the same as | So a fix would |
| --- | --- | --- |
| All brokers' machines go back with their memory, and no host or client that has a later receipt reaches them | All brokers were paused at that moment, and nothing happened since | Shut customers out after every such pause, until most hosts dial. It still would not notice if those went back too. The first later receipt that anyone shows halts the brokers as it is. |
| All stores *and credentials* go back by less than the second between two receipts | All brokers lost power that second earlier | Count a step as saved only once most hosts of all suppliers have fsynced a receipt for it. One supplier's outage would then stall every other's runs, which the guarantees forbid. |

Either takes an operator who restores every broker at once. The rows of the second case are computed again, to the same bits, and a client that was granted a change has a receipt for it at once.

## K12: a written-off majority that meets nobody who knows

An override makes a minority into the cluster, on the operator's word that the others are off. If they run all the same, and hear from no survivor, no told host and no told client,
they see just what a sound majority sees when a minority and some hosts are down. They must then serve.

We tried on paper to make the hosts a second quorum: an override would wait until most hosts hold its notice, and brokers would serve only while they hear most hosts.
The second half is needed, since a majority that was only cut off never restarts. But then no result can be read while most hosts are off and one broker is down, and no override works after a disaster that took the hosts too.
What can be had cheaply is there already: a broker that starts or wakes hears most hosts first, and one notice from anybody stops it for good.

A second *founding* is another matter, as the operator's own files can tell it from the first: see bug 760.

## K43: an upgraded cluster knows no sites

Release 0.5.0 had no sites, so nothing that it stored says which machines burn together. Its logs lie as they always did, and the upgrade makes that no worse.

| Option | Verdict |
| --- | --- |
| Infer sites from round trips or addresses | Two data centres in one city can be closer than a busy broker's own delays, and one network can span both. A wrong guess would move every log, and make `broker list` claim a safety that is not there. |
| Refuse to serve until told | Stops every cluster that is in one data centre, for no gain. |
| **Claim nothing that is not known** | `broker list` says only how many machines may be lost until the cluster is told, and the changelog has the step. |

## A second reading

A review checked these arguments on paper. The pairs of histories hold. What a fix would cost is overstated in three places, and none of the cheaper ways has been tried.

| Case | What holds | What is not shown |
| --- | --- | --- |
| K11, with memory | All of it. | |
| K11, the last second | Nobody can tell, with today's receipts. | That it takes all suppliers' hosts. A step could count as saved once one of its *own* run's hosts has fsynced a receipt. The run needs those anyway, and the loss would show when that host dials. It costs a round trip to a host for each save. |
| K12 ([bug 2348](bugs/2348-a-written-off-majority-acts-as-a-second-cluster.md)) | No fix is whole while an override must work without hosts. | That reads must stop. If only *changes* needed most hosts or all brokers, and an override waited for most hosts unless told that they are lost too, batches would be swallowed only after two false words. Answers could still be stale, and no batch would be taken while a broker and half the hosts are out. |
| K43 | Convoy cannot know the sites, and claims nothing. | That no fix is possible. Refusing to serve until told is one, at one command for each cluster. Not doing so is a choice. |

## Why K11 and K43 end there

**K11, the last second.** A receipt from the run's own host would save nothing: the operator has overwritten every copy of those records. It would only make the brokers halt, until the operator accepts a loss that they have just caused.
The run would then compute that second's rows again, to the same bits, which it does now without a halt. A granted change is another matter, and its client has a receipt at once.

**K43.** A refusal would get the word "one site" or a list from the operator, and Convoy can check neither. It would also stop every upgraded cluster's runs under way, against the rule that they go on.
And an upgrade is not what is special: any cluster whose operator puts most brokers in one building, and does not say so, loses a majority with it. No log survives that.
