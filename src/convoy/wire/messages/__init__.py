"""The messages of clients, hosts and brokers.

Each pair of parties has its modules. Customers send `requests` and get `status` and `verdicts` back, and
operators add `admin`. A host and a broker use `hosting` for the host as a whole, and `stepping` for one copy.
Brokers use `peers` among themselves.

tests/releases/schema.txt records every message's fields, so that no change to them goes unnoticed.
"""
