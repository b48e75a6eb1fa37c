"""Stand-in models, and the fleets and scenarios that use them.

A model is one C file in `models`, written against `runtime/model.h`. `description` reads its variables from
that source, `build` compiles it into an FMU, and `catalogue` lists them all. Those in `modelica` are exported
by `openmodelica` instead.

An example, such as `night` or `hard`, draws its runs from a seed and gives a `layout`: suppliers, units and
connections in memory. `write` turns that into a folder.
"""
