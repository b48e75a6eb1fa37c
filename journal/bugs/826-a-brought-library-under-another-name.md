# 826: a brought library whose file had another name was replaced by the host's

**Fixed in 0.6.0.** A model loaded its `libz.so` by path, and then a library that needs `libz.so.1`. That got Python's, and gave 169 in place of 6.
The refusal of bug 625 went by the names of files. The loader goes by a library's soname, and now the refusal does too.

**Test.** `test_so_is_a_python_model_that_brings_one_of_pythons` in `tests/fmi/sandbox/test_brought.py`.
