# 5861: After `recover`, a customer of the description was told to `join --move`, which is refused

**Found** by a tester who followed the guide.

**Cause.** `recover` writes a new profile for each customer in the description, so that name is enrolled already. Neither the guide nor the command's advice named the profile.

**Fix.** Both do now.

**Test.** `test_a_deployed_customer_is_told_of_its_new_profile`.
