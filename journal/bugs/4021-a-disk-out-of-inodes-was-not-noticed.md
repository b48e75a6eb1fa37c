# 4021: A disk that was out of inodes was not noticed (fixed)

**How it showed.** A model's program could make no file in a shared path, and the run finished with zeros.

**Cause.** A full disk counted only once a file on it had changed, and a failed `creat` changes none.

**Fix.** A full disk always counts.

**Test.** `test_so_with_a_disk_that_is_out_of_inodes`.
