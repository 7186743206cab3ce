# K6: the largest overloads were not run again

This was a gap in the checks. [Two overloads of 200 real provers](../../overload-and-a-night.md) have since levelled off, with nothing late.

**How it showed.** With 200 provers offered 14,900 requests a second, 5.4% of the results were late, and at 18,000 accepted requests failed.

**Fix.** The causes that we found are fixed, and [were tested on smaller clusters](../../overloaded-gateways.md#the-provers-overload-until-it-levelled-off).

**Test.** `TestOverloadOfTwoHundredProversLevelsOff` simulates the provers, and passes. No test shows the bug.
