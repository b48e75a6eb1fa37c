"""A seeded simulator: the real protocol code on a fake clock, network and disk."""
