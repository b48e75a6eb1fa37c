"""The log simulator with many logs that have ended, so that faults strike their shelves."""
