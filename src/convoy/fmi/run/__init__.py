"""Steps a group of units, with its scouts and saved states.

Start at `group`. `assemble` builds the native loop from a group's spec, and `loop` sends it commands. The
loop lives in one of the `homes`: this process, a runner or Wine. A group in a runner is `contained`, and has
images. One that is spread over several processes is a `split_group`.
"""
