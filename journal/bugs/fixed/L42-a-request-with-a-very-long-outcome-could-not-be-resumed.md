# L42: a request with a very long outcome could not be resumed

An independent tester found this bug.

**How it showed.** With a model of a million outputs, a `submit` that was interrupted exited 1 in every later run, saying that the gateway's answer was malformed.

**Cause.** A submission of a decided ID is answered with the whole outcome, here 20 MB of JSON. The client reads 16 MiB of an answer, and failed to parse the part that it had.

**Fix.** The client parses an outcome only as far as its outputs. It never believed those, and takes them from the receipt.

**Test.** `TestAnOutcomeOfAnyLengthShowsThatARequestIsRecorded`.

**Cost.** None.
