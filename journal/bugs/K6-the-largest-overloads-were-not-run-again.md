# K6: the largest overloads were not run again

This is open, and is a gap in the checks. The project had admitted it.

**How it showed.** With 200 provers offered 14,900 requests a second, 5.4% of the results were late, and at 18,000 accepted requests failed.

**Fix.** The causes that we found are fixed, and [were tested on smaller clusters](../overloaded-gateways.md#the-provers-overload-until-it-levelled-off). We have not had the machines to run 200 real provers again, or the stores at 10,000 results a second.

**Test.** `TestOverloadOfTwoHundredProversLevelsOff` simulates the provers, and passes. No test shows the bug.
