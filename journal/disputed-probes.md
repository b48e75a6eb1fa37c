# A probe's rows are a platform only once two hosts have given them

## The problem, and how we knew

A platform ends in a digest of the probe's rows, since sound hosts can differ in ways that nothing else shows. So a host that erred in its probe had a platform to itself.
Both copies of a run went there, with two sound hosts up. Giving new runs to the majority ([5330](bugs/5330-a-faulty-host-passes-for-a-platform.md)) left three ways to a wrong row:
one host against one, a run that came before the others had probed, and a broker that had restarted (bugs 5581 and 5593).

## The rule

**Rows that two hosts have given are *seconded*, and the directory keeps that. Any others are in doubt.** `placement/disputes.py` has all that follows for a run whose platform is in doubt.

- A host that is still probing the model, and a *rival*, whose probe differs only in its rows, count as voters. So the one host does not confirm itself while either is up.
- The run does not begin while a host is probing, or while it has a rival and any host is away. A rival counts until it has been gone for 5 minutes. If two hosts agree against its platform, it gets theirs.
- One against one, it begins, and the rival gives its rows again after the last step. A difference then goes to [the usual vote](votes-by-host.md), and fails the run.

Nothing changes for a seconded platform, so two kinds of sound host never check each other.

| Option | Verdict |
| --- | --- |
| Take the rows out of the platform, and let every run's vote decide | With two kinds of sound host, each run would pay for a vote, and its bits would follow its placement. Not built. |
| Refuse a model whose two hosts disagree | One wrong probe would close it until its owner acts. A replay shows whether the run's own rows differ. Not built. |
| Let the rival take the working copy too | The manifest would name a platform that did not give the rows. Not built. |
| Always begin, and give the run a new platform once its host has lost the vote | Built first, and 96 of 100 stories stalled. All hosts agree on row 0, so that is saved before the vote, and the run's platform is then fixed. |
| Keep the last majority in each broker's memory | That was bug 5593. It also missed an update of two hosts, one at a time, which looks like one against one. |

**What we guessed wrongly.** That the directory's record is enough to say that a platform is outvoted. It comes a moment after the last probe, and runs began in that moment. Two rivals that agree now count at once.

## Costs

- A run of a new FMU waits for a second host's probe.
- Two sound hosts that give different rows, as when a model picks its code by a CPU feature that no platform names, now fail that model's runs, as they would if the difference came later.
  The owner takes the model off one of them, or adds a second of either kind. A run that names an outvoted platform waits, and says why.
- If an update changes only the probe's rows, and the model has two hosts, new runs wait while the second drains ([5921](bugs/5921-new-runs-wait-for-the-last-old-host.md)).
- One small entry in the directory for each build and platform.

## What is left

A host that has not even found the new file yet is no voter. And a run that began with no third host enrolled keeps its platform: if two newcomers then outvote its host, it stalls and says so.
