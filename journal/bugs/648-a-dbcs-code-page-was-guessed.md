# 648. A DBC's code page was guessed

**How it showed.** One Shift-JIS or Czech comment made every signal of a DBC missing. If the attachment was not compressed, `ungültig` could be fed as a gear. Found by a tester (a model) of the fix of 682, which caused it.

**Cause.** That fix decoded a DBC like a CSV file. Where neither UTF-8 nor Windows-1252 fitted all of it, the library guessed a code page, or failed on the `bytearray` of a compressed attachment.

**Fix.** What is UTF-8 is read so, and each other byte as Windows-1252. Nothing is guessed, and a comment in another code page spoils only itself.

**Cost.** A DBC in UTF-16 has no signals, as in every release.

**Test.** `test_a_comment_in_another_encoding_spoils_no_name` in `tests/scenario/read/tables/test_bus_frames.py`. The tester's cases pass on a fleet.
