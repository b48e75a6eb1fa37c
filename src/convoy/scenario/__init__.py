"""From a scenario's files to the plan of a run.

Imports point down this list:

    ssp          Turns an SSP package into a scenario.
    read         Reads scenario files and sweeps.
    read/mdf     Reads tables from MDF recordings.
    read/tables  Reads tables from CSV, Excel and MATLAB files.
    read/sheets  Finds the rows and cells of CSV files and workbooks.
    resolve      Checks a scenario against the models on offer, and makes its plan.
    quantities   Says which unit of measure a word, a column or a connection's end has.
    semantics    What a plan means: initialisation, stops and the sampling of tables.
    model        The types of scenarios, interfaces and plans, and their limits.
"""
