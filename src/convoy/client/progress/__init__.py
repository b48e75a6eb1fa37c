"""How runs are doing, when they will finish, and what holds them back."""
