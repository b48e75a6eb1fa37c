"""The results of several runs, as one table or a folder of files."""
