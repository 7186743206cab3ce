# FM8. A plain `PowerTransformer` changed its commitment

**Found by** an independent test of the first fix of [NM3](NM3-other-jumps-have-no-guard.md).

**How it showed.** It got a new commitment and twice the card.

**Cause.** The guard took an imputer's test for infinity for a jump.

**Fix.** The guard is gone.

**Test.** None of its own. The finder's script passes.

**Cost.** None.
