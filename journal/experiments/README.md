# Experiments

Finished measurements and designs that lost. They are not kept running: the first line of each names the commit at
which it runs, and its place there. To repeat one, check that commit out, run `make install`, and start it as its
first lines say. The journal's pages cite some by that old place, as `bench/NAME.py`.
