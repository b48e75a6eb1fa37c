"""The replicated directory of brokers, members, models and batches."""
