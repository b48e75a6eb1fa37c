"""Tasks, peers and the placement of replicas."""
