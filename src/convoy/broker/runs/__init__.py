"""The runs that a broker holds: their logs, budgets, status and rows."""
