"""Snapshots, kept inside the supplier's network. Host side only.

A group's snapshots are the versions of one file, numbered by step (`series`). A large version is cut into
`chunks`, or stored as its changes since the one before (`deltas`). Hosts sign what they store, and load only
what one of the supplier's own hosts has signed (`proof`).

All of a supplier's hosts may use one vault at once, with no lock, and keep their uploads within one rate
(`share`). A slow vault never blocks an agent (`access`), and a lost snapshot costs only a longer replay.
"""
