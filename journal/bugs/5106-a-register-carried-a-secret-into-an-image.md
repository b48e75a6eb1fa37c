# 5106: A register carried an unread variable's value into an image

**Who found it.** A tester of the suppliers' side.

**How it showed.** A model looked for `QX_DEBUG` and used `rdtsc`. Its image in the vault held the value of `QX_PASSWORD`, which it had never read.

**Cause.** `getenv` compared names with `strncmp`, which loads 32 bytes at a time. The trap for `rdtsc` saved those registers on the model's stack. A model's own string calls on a value load its neighbours in the same way.

**Fix.** A runner's `getenv` compares byte by byte, and gives a copy that has no unread text around it.

**Cost.** A page or two more in an image. A model that calls `setenv`, or walks `environ` itself, still has libc's string functions pass over all variables, and so does any past the environment's first MiB.

**Test.** `test_no_register_carries_an_unread_value_into_an_image`.
