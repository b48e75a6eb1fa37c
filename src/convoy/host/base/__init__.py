"""The agent's interface to its machine, and its messages to workers."""
