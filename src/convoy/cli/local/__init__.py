"""Deployments on this machine: examples, fleets, the demo and fault tests."""
