# A gateway told `submit` that a scored claim had failed

**How it showed.** With real nodes behind a lying proxy, a 410 for the `PUT` or the card, a 409 for the receipt and a 400 for the inclusion file were each written down as the claim's ending.

**Cause.** That of [Y2](Y2-a-refusal-passed-for-a-failure.md), which another review found by other means.

**Fix.** That of Y2.

**Test.** Those of Y2.

**Cost.** That of Y2.
