# 884: An image that goes wrong late fails its run

**How it showed.** A restored model's CPU clock starts again at 0. If such a flaw first shows after the steps that are repeated, wrong rows are saved. The second computation then fails the run, and blames the model. A flawed FMI snapshot costs only time. Found by a tester (a model) of runners.

**Open.** It is the price of saving at once. The failure should at least name the image, and the build should get no more.

**Test.** Under `tests/fmi/runner` and `tests/master`, by this bug's number.
