"""The verdicts on a batch's runs, and their files."""
