# A66: Python scored the values under a mask

An independent tester found this bug at dfa11fa.

**How it showed.** `Client.score` was given `np.ma.masked_equal(x, 999)`. It sent the 999, and returned a verified 1011 where a missing value gives -499.

**Cause.** `np.asarray` drops a mask.

**Fix.** A masked float is sent as missing, also in a list of masked rows. A masked value of any other type is refused.

**Test.** `test_a_masked_value_is_missing`.

**Cost.** None.
