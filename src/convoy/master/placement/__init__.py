"""Hosts, admission, seats and moves."""
