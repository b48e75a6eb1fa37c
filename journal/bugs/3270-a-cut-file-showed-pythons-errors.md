# 3270: A file that was cut short showed Python's errors

**Who found it.** A test of the fix of 499.

**How it showed.** A cut MDF file was refused with "unpack requires a buffer of 8 bytes", and a traceback followed. MAT files and workbooks showed their libraries' texts too.

**Cause.** Three readers passed on the text of any error. asammdf's finaliser fails on a file that it could not open.

**Fix.** They now name the likely causes, and what to do. The finaliser is replaced by one that is quiet about that.

**Cost.** The library's own reason is only in the error's `__cause__`.

**Test.** `tests/scenario/read/tables/test_cut_files.py`.
