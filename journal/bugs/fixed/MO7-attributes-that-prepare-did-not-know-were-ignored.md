# MO7: Attributes that prepare did not know were ignored

**Who found it.** An independent test of prepared models.

**How it showed.** `Mod` of floats with `fmod=0`, a window of `Attention`, and a `Trilu` whose `k` came from the request all gave wrong scores.

**Cause.** Nothing checked that an operator's code had read the whole node.

**Fix.** A node records which of its attributes and inputs were read, and `reading.py` refuses any other that is not at its default or known to be harmless. It also refuses an unknown domain, and a version of an operator that is newer than opset 29. `Node.evaluate` refuses a varying input but the first. `Mod` follows `fmod`.

**Test.** `test_what_is_not_read_is_refused` and `test_a_remainder_of_floats_has_the_sign_of_its_divisor` in `test_misreadings.py`.

**Cost.** Each new opset must be compared with the code before its changed operators are taken.
