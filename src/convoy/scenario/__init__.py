"""From a scenario's files to the plan of a run.

On the customer's machine, `read` turns files into `Scenario`s: names and values, one for each run.
On a broker, which trusts none of that, `resolve` checks each against the interfaces on offer. It gives a
`Plan`: pinned builds, groups, and the cell and the row that each input reads.

Plans are stored, and are all that masters, hosts and reruns need. So a plan's meaning never changes: one from
an earlier release keeps its rules, by its `edition`. Whatever could mean two things is refused, with the line
that would settle it.

Imports point down this list:

    ssp             Turns an SSP package into a scenario.
    read            Reads scenario files and sweeps.
    read/mdf        Reads tables from MDF recordings.
    read/tables     Reads tables from CSV, Excel and MATLAB files.
    read/sheets     Finds the rows and cells of CSV files and workbooks.
    resolve         Checks a scenario against the models on offer, and makes its plan.
    resolve/layout  Divides units into groups, and gives every signal its cells.
    resolve/inputs  Settles what each parameter and input gets.
    quantities      Says which unit of measure a word, a column or a connection's end has.
    semantics       What a plan means: initialisation, stops and the sampling of tables.
    model           The types of scenarios, interfaces and plans, and their limits.
"""
