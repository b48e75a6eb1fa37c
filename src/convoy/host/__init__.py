"""The supplier's agent and its workers."""
