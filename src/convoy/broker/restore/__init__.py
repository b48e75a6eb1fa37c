"""What keeps a broker that was restored, copied or removed from doing harm.

A backup has the keys of the real broker, and brokers that are restored together agree with each other. So a
broker runs only at its `home`, and serves nobody until `startup_check` has reason to think that its cluster
is current. Hosts and clients show `receipts` for what was saved, and the brokers halt if they lack any of it.
Nothing here lets them go on after that: `broker.recover` founds a new cluster from what is left.
"""
