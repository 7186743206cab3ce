# A gateway's answers made `submit` take gigabytes

**How it showed.** A gateway answered each of 200 waits with 15 MiB, and held back the last byte. `submit` took 3.7 GiB.

**Cause.** Each call read up to 16 MiB, and nothing bounded their sum.

**Fix.** One gateway's answers of over 16 KiB share 64 MiB while they are read. One that finds no room is dropped, and asked for again once room has been reserved. Leaving it unread would only have moved it into the connection's buffers. Heads, refusals and those buffers are bounded too. Of a receipt that waits for its proof the client holds only the request's own part, whose length the card bounds.

**Test.** `TestAnswersThatNeverEndShareOneBudget`, `TestAnAnswerThatFindsNoRoomIsAskedForAgain` and `TestAHeadIsCheckedAndStrippedBeforeItsProofIsFetched` in `client`.

**Cost.** When many long answers come at once, some are asked for twice.
