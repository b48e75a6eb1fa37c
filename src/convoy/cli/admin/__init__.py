"""What operators and suppliers type: brokers, hosts, members and deployments."""
