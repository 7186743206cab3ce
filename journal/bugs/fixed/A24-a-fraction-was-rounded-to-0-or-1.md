# A24: a prepared model rounded a fraction, if every sample was 0 or 1

**How it showed.** While A2 was being fixed, by reading. A test then showed that the request 0.4 was accepted for such an input.

**Cause.** `prepare` takes an input of floats for integers if its samples are all 0 or 1, so that it can recognize a mask. It may then give the input a code for each integer, and nothing checked a request.

**Fix.** The card refuses a fraction there. One sample with a fraction makes it an ordinary input.

**Test.** `test_a_fraction_is_refused_where_every_sample_is_0_or_1`.

**Cost.** Such an input takes one more code for each value.
