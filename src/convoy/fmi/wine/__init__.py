"""Runs a Windows model under Wine. See journal/windows-models.md.

Wine starts starter.c, which is built with mingw. That calls serve.c, which is Linux code in the same process:
the runner's block loop and scouts, built so that they call a model as Windows does.
"""
