# Publishing local variables

## The problem

When a limit breaks, the cause is often inside a supplier's model: a state of its controller, or an inner temperature. The FMU lists it as a local variable,
and the only way to show it was to export the model again. That is a new build, which no earlier run used.

## The options

| Option | What follows |
| --- | --- |
| A listed local is an output like any other | A unit reads all its outputs at each step, and a read can change or fail a model. So a change of policy would change what runs under way do, and the layout of their images. Every customer's results would gain columns, and `convoy reference`, which has no policy, would differ from the cluster. |
| Read one wherever the scenario mentions it | Patterns in `keep`, expressions in checks and connections would each need a rule, and a rerun would have to find them again. |
| **The supplier lists what may be read, and a unit lists what it wants** | Chosen. The plan pins the names, so what a copy reads depends on the plan alone. From there on they are outputs, and `keep`, checks and connections needed no change. |

None of the others was built. The policy takes full names and no patterns, as for inner start values: a pattern would publish whatever the next export adds.
It is a term like `outputs`, so one host closes it for all. A host describes only the listed variables, and probes the model again when the list changes.

## Limits

- The probe does not read them, so that the list does not change a build's platform. One that does not repeat itself fails the runs that keep it, as their two copies differ.
- They are read as outputs are, during initialisation too. A model may refuse that for a local variable, and then only the runs that name it fail.
- Texts, clocked variables, and arrays whose size is a parameter are left out, and `convoy host check` says so.
