"""Which value in its band each input of a coupled run gets. Masters and the reference both ask here.

It is a pure function of the plan and the units' answers, and knows no host, copy or clock. Its callers must
only get it those answers: see `relaxation`. journal/within.md has the design and its measurements.
"""
