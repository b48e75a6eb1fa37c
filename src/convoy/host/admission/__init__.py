"""Grants cores, memory and seats (`reservations`), and divides CPU by shares (`turns`)."""
