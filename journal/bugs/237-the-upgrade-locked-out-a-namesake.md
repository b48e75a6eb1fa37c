# 237. The upgrade locked out a directly issued key

**How it showed.** Found by a tester (a model) of the guards. Under 0.4.0 a second machine had joined as `operator`. After the upgrade the first got "another key holds the name".

**Cause.** [The fix of bug 75](075-newcomers-chose-any-name.md) lets an invited key keep its name against a key that the brokers meet later. They meet all of 0.4.0's directly issued keys later.

**Fix.** A key that was enrolled before 0.5.0 takes no name from a directly issued one. Both stay, as they did.

**Cost.** None.

**Test.** `tests/broker/directory/test_identities.py`: `test_a_namesake_of_an_earlier_release_locks_no_directly_issued_key_out`.
