"""Which brokers a host dials, and the receipts that it keeps for them."""
