# G3. Answers that were being sent were not charged

**How it showed.** One tenant asked for one outcome of 154 KB on 11,700 streams, and read none. The gateway went to 2,345 MiB.

**Cause.** Each call was charged 20 KiB, and held its own encoding.

**Fix.** `Send` charges every answer to a call that has a token, so no handler can forget to. An outcome or a receipt is also charged before it is made, since thousands of calls may be making theirs at once.

**Test.** `TestAnAnswerIsChargedUntilItHasBeenRead`.

**Cost.** A tenant whose share is full of unread answers gets 503 for the next. A seal is charged to each call that sends it, though they share it.
