"""The processes that step models, and the agent's end of them.

The `supervisor` has a `fork_server` start a `worker` for each copy: a process, or for contained models a
thread of a `driver`. Its logic is the `stepper`. Messages reach it through its `post`, which gives routine
steps straight to its runner's mailbox. The `mailroom` does that for a whole frame at a time.
"""
