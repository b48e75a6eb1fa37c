# Parameters' values stay at home

**The problem.** A host published the start value of every parameter that customers may set. So a new FMU's cell resistance reached the brokers and every customer, unless its owner thought of hiding the whole parameter.

**The rule.** `values` in the policy lists the parameters whose start values are published, and is empty by default. It is one more of the terms that all a supplier's hosts must agree on.
The one function that narrows an interface removes the values. Hosts call it before they offer, and brokers again before they show anything. So `models`, `/v1` and the dashboard cannot differ, and an interface that 0.6.0 stored is no longer shown whole.

**What needed the values.**

| Use | Now |
| --- | --- |
| Setting one element, as in `cells[2] = 5`. The broker filled in the others, so they stood in the plan, the manifest and the report. | The plan has null for them, and the host fills them in. The model is given the same array as before. |
| An event on an unconnected tunable parameter, or a connection to some of its elements | These only need to know that a start value exists, which `private` says. |
| An output's start value, which is a parameter too, and was copied into each plan's columns | Removed likewise. |
| `rerun --current-models` of a plan of 0.4 that set an array | It is refused on another build, as the two builds' start values cannot be compared. |

| Option | Why not |
| --- | --- |
| Refuse single elements of a private array | Scenarios that work today would break. |
| Publish values for whatever `parameters` names | One could not let a customer set a value without showing one's own. |
| Hide ranges too | A wrong value would fail a run at its start, and not be refused at submission. |

**Other ways out.** Errors that reach a customer are fixed sentences, and a model's own texts stay in its owner's log. SSP import reads only the customer's own files.
A customer can still estimate a parameter from the model's behaviour, or by adding to a tunable one until it leaves its range. Values that 0.6.0 published stay in the brokers' old records and in old plans.
