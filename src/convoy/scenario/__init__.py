"""From a scenario's files to the plan of a run.

Imports point down this list:

    ssp          Turns an SSP package into a scenario.
    read         Reads scenario files and sweeps.
    read/tables  Reads tables from CSV, Excel, MDF and MATLAB files.
    resolve      Checks a scenario against the models on offer, and makes its plan.
    semantics    What a plan means: initialisation, stops and the sampling of tables.
    model        The types of scenarios, interfaces and plans, and their limits.
"""
