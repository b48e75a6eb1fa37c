"""The types of scenarios, interfaces and plans, and their limits."""
