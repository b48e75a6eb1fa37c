"""Answers the requests of customers, operators and joining members."""
