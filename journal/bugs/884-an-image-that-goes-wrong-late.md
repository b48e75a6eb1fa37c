# 884: An image that goes wrong late fails its run

**How it showed.** A restored model's CPU clock started again at 0, and its monotonic clock was another host's. If that first showed after the steps that are repeated, wrong rows were saved. The second computation then failed the run, and blamed the model. Found by a tester (a model) of runners.

**Fix.** Those clocks go on from the image's, and any other question whose answer follows the host ends the restored instance. [The journal](../recovery-from-images.md#what-a-restored-instance-can-learn) has the list, and what is left.
If a second computation still differs at a step that a copy from an image gave, the error says so, the results end before that step, and the build gets no more images.

**Tests.** `tests/fmi/runner/test_continuity.py` and `tests/master/test_images.py`. An expected failure there had asked that any wrong image cost only time. No design that saves at once can give that, so it now asks for the above.
