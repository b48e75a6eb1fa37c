"""Grants cores, memory and seats (`reservations`), divides CPU by shares (`turns`), and sheds load."""
