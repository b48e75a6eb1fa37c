"""The Python API, results and export.

Every call blocks, while a thread keeps the links (`link.session`). Each request is safe to repeat, so the
session turns to another broker as soon as one goes quiet, and the first answer counts.

The client reads scenario files, but brokers resolve them and judge their checks. Rows come as saved blocks,
and a `Result` streams them as Arrow batches, from which files and comparisons are made. None of this needs
our C code, so it installs on Windows and macOS too.

Imports point down this list:

    api       `Client`, which the commands and the dashboard use too.
    progress  How runs are doing, when they will finish, and what holds them back.
    batches   The results of several runs, as one table or a folder of files.
    compare   What changed between two runs.
    reports   The verdicts on a batch's runs, and their files.
    results   One run's values, and their export.
    link      Reaching the brokers: profiles, sessions and receipts.
    base      Whole files, threads and quantities in words.
"""
