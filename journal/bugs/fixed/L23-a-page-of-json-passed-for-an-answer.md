# L23: a page of JSON passed for an answer

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** A proxy answered 200 with `{"status": "maintenance"}`. `model activate` exited 0 and had switched nothing, and `submit` said that an ID had been sent before.

**Cause.** The check was only that the answer is JSON.

**Fix.** Each answer must name what was asked: the ID, the model and its version, or the list of models.

**Test.** `TestAPageOfJSONIsNoAnswer`.

**Cost.** None.
