# Starts and shares on a host

Its figures follow.
