"""Divides checked units into groups, and gives every signal its cells in a row.

`graph` finds the feedback loops, and `grouping` which of their units share a worker. `cell_layout` then
numbers the cells, and `bands` says which inputs may stray within a band.
"""
