"""Work that a child process does for a broker."""
