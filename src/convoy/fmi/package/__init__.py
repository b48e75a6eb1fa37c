"""Reads an FMU's archive, description and libraries, and runs none of its code."""
