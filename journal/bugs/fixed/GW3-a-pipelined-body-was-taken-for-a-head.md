# GW3. A pipelined call's body was taken for a head

An independent test of the gateway found it.

**How it showed.** A valid job of 300 lines that followed another call on its connection got 400, "too many lines in a request's head".

**Cause.** The count of a head's lines began again when the connection went idle. The next head was in net/http's buffer by then, so the body's lines were counted.

**Fix.** The count ends when a call reaches its handler.

**Test.** `TestAPipelinedCallsBodyIsNotTakenForAHead`.

**Cost.** None.
