"""The simulator of the whole system: brokers, hosts, clients and an operator. See docs/testing.md."""
