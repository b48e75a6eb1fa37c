"""Reads tables from CSV, Excel and MDF files."""
