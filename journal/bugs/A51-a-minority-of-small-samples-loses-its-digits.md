# A51: a minority of small samples can lose its digits, and the report doesn't show it

**How it showed.** The author of the fix for A62 attacked it. Three quarters of the amounts are millions, and the rest are hundreds. The small ones all score about 6,000, and nothing is a miss.

**Cause.** An input has one step, and the report holds errors to the scores' spread. Both the RMS and the median are those of the large amounts.

**Why it is open.** The fix for A62 is the attempt that was made, and covers small values that are the majority. Holding each error to its own value would make a miss of every score that passes through 0. A model that needs the digits of both can take the logarithm of its input.

**Test.** `test_a_minority_of_small_samples_is_scored_rightly_or_reported` is expected to fail.
