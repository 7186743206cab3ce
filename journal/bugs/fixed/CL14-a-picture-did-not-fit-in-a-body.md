# CL14: a picture did not fit in a body

An independent test of the clients found it.

**How it showed.** One of 384 by 384 pixels got 413.

**Cause.** Each float32 was spelled as a float64, in about 20 bytes.

**Fix.** The client spells a long tensor's values in the digits that a float32 needs. Request files keep their spelling, since derived IDs are hashes of it.

**Test.** `TestAPictureFitsInABody`.

**Cost.** None.
