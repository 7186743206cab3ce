# TXT10. The same call again was called a conflict

**Found by** an independent test of inputs that vary in length.

**How it showed.** `Client.score` succeeded with whole numbers for an input of floats. The same call again was refused as "sent before".

**Cause.** Python sent a guess of the types and shapes, and corrected it if the refusal's text matched a pattern. A known ID is refused before its types are looked at.

**Fix.** Every call takes types and shapes from the card first. The retries are gone, and `doubles=` changes nothing.

**Test.** `test_whole_numbers_can_be_sent_again` and `test_the_card_gives_types_and_shapes`.

**Cost.** A `Client` asks for its cards once. `run` and `prove` import the model once more, and `verify` verifies once more, as they already did for a data frame: about 0.05 s for a small model. Plain arrays can't go to two pinned versions that take one input in different types.
