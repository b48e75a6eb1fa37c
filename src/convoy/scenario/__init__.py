"""The scenario file, its checks and its coupling graph."""
