# TXT8. A claim of whole numbers was refused alone

**Found by** an independent test of inputs that vary in length.

**How it showed.** `[9, 20]` was scored beside a claim of another length, and refused alone.

**Cause.** Only uneven lists were converted by the card.

**Fix.** As for [TXT10](TXT10-the-same-call-was-a-conflict.md).

**Test.** `test_the_card_gives_types_and_shapes`.

**Cost.** None.
