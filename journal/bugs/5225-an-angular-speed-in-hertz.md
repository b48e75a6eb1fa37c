# 5225: An angular speed was reported in Hz

**Found** by a tester of the clients.

**How it showed.** `motor.power / motor.torque` of 20 rad/s was "20 Hz", and passed `min = "10 Hz"`.

**Cause.** Radians are dropped beside lengths, so that torque times speed is a power. The inverse then took the first name for 1/s.

**Fix.** A rate that is made of lengths, and of nothing in Hz, is in 1/s. Hz is refused as its limit, its unit, and in a comparison. Times `'1 rad'`, it is an angular speed.

**Cost.** None.

**Test.** `test_an_angular_speed_is_never_in_hertz`.
