"""Steps a group of units, with its scouts and saved states."""
