"""The processes that step models, and the agent's end of them."""
