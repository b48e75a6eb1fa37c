"""Grants cores, memory and seats, and sheds load."""
