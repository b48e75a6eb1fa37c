"""The messages of clients, hosts and brokers."""
