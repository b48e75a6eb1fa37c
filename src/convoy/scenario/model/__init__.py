"""The types of scenarios, interfaces and plans, and their limits.

Three types meet here. A `definition.Scenario` is what an engineer stated, in names. An `interface.Interface`
is what a supplier publishes of a model. A `plan.Plan` is the first resolved against the second, in groups and
cells. The other modules hold the rules for single parts of those, such as `measures` and `schedule`.
"""
