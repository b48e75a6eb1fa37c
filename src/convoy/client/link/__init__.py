"""Reaching the brokers: profiles, sessions and receipts."""
