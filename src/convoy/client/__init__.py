"""The Python API, results and export.

Imports point down this list:

    tuning    `convoy tune`, by pilots that a `Client` submits.
    api       `Client`, which the commands and the dashboard use too.
    reports   The verdicts on a batch's runs, and their files.
    progress  How runs are doing, when they will finish, and what holds them back.
    batches   The results of several runs, as one table or a folder of files.
    compare   What changed between two runs.
    results   One run's values, and their export.
    link      Reaching the brokers: profiles, sessions and receipts.
    base      Whole files, threads and quantities in words.
"""
