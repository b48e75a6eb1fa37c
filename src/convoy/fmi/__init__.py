"""Loading and stepping FMUs. No broker or client imports it. The block loop and scouts are C, in `native`.
So is Convoy's own solver for model exchange, which `native/solver.h` describes.

Imports point down this list:

    probe    Describes a new model, and tests it in fresh processes.
    run      Steps a group of units, with its scouts and saved states.
    wine     The process in which a Windows model lives.
    runner   The process in which a contained group lives, its guard and its images.
    sandbox  Keeps instances apart from each other and from their host.
    package  Reads an FMU's archive, description and libraries, and runs none of its code.
"""
