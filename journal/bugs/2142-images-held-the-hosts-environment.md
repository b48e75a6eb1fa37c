# 2142: Images held their host's environment (fixed)

**How it showed.** A password in a variable such as `HTTPS_PROXY` was in every image of a model that is not pure, and so in the vault. Found by reading 7361b0ec, in a review.

**Cause.** A runner gets the agent's environment, as nobody knows which variables a model needs. Only `AWS_` ones were left out.

**Options.** A list of secret names can never be whole. An emptier environment would make a model differ in a runner. Taking the values from the new host would change them under a running model.

**Fix.** `getenv` marks what it gives out, and an image has only the names and lengths of the rest. A restored model that asks for one of those starts again, open.
One that walks `environ` finds question marks; it is not pure, so its audit drops the rows that follow from those. On a fleet, that gave the reference's rows, and the unpacked vault had neither of two planted passwords.

**Cost.** Such late readers lose their images. What a model has read, and libc's own variables, are still in its image.

**Test.** `tests/fmi/runner/test_variables.py`. An older test wanted a variable in the image of a model that never read it; its model now does.
