"""A broker's view of its cluster: configuration, time, addresses and read barriers."""
