"""Tells whether a broker's disk is current after a start or a restore."""
