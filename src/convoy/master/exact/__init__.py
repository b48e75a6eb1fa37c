"""The exact core: promises 1 to 3 rest on this package alone. It knows no host, copy or clock."""
