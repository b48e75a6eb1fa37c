"""Reads tables from CSV, Excel, MDF and MATLAB files."""
