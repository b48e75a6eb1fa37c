# 2476: a test no longer measured the largest interface

**Found by** a tester who read the changed tests.

**How it showed.** `test_the_largest_offer_of_a_sound_host_fits` would have passed if the largest interface did not fit. It does fit: decoded, it takes 129 to 159 MiB of 224.

**Cause.** Interfaces now travel as opaque bytes, and the test measured only the messages around them.

**Fix.** It measures each interface too, and checks that it saw the largest. The product is unchanged.

**Test.** That one, in `tests/wire/formats/test_growth.py`.
