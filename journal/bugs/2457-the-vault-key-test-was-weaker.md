# 2457: The test of the vault's key had become weaker (fixed)

**How it showed.** `test_an_image_has_no_unchanged_file_and_no_key_of_the_vault` passed with the filter of `AWS_` variables removed. The product was right. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Images mask unread variables, and its model never read the key.

**Fix.** The model reads it. The test now fails without the filter.
