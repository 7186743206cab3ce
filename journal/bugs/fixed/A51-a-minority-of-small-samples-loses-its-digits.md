# A51: a minority of small samples lost its digits, and the report didn't show it

**How it showed.** The author of the fix for A62 attacked it. Three quarters of the amounts are millions, and the rest are hundreds. The small ones all score about 6,000, and nothing is a miss.

**Cause.** An input has one step, and the report holds errors to the scores' spread. Both the RMS and the median are those of the large amounts.

**Fix.** Holding each error to its own value would make a miss of every score that passes through 0. So the rows are picked by their inputs. Calibration looks for a share of an input's values, from a quarter to a sixty-fourth, that is far smaller than
it would be if they passed evenly through 0. The report measures those rows apart (A70), and if they miss, the input is read in parts, with one or two for the small values.

**What is left.** Fewer than five samples, or than one in 64, make no such share, and an input of over 2,048 values is not searched. The report says nothing of requests that are so unlike the samples.

**Test.** `test_a_minority_of_small_samples_is_scored_rightly_or_reported` and `test_a_minority_of_small_samples_keeps_its_digits`.

**Cost.** Such an input has up to six parts, each with weights of its own. Files must be prepared again.
