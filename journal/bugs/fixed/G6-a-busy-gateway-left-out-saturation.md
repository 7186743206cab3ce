# G6. A busy gateway left out the values that were clamped

**How it showed.** A finished request that was sent again came back without `parameters.saturated` or `Sliceproof-Saturated`, if the cluster was busy after a switch or the tenant had too many waits. P6 is the same bug.

**Cause.** A submission that is found busy let go of its values before its ID was read. If the ID was known, the list could not be made, and the answer said that nothing was clamped. It did the same if the card could not be read.

**Fix.** No answer is given without the list. A submission whose values take at most 64 KiB keeps them. A larger one lets them go, and if its ID is known it is answered 503, and the gateway remembers to keep them the next time.
Two prototypes were not taken. Keeping all values lets an overload of large claims hold its memory through every read. Answering 503 and no more leaves the result out of reach for as long as the cluster is busy.

**Test.** `TestABusyGatewayStillNamesTheValuesThatWereClamped`, for `infer` and for `PUT`.

**Cost.** A large claim that is sent again in those conditions gets one 503 from each gateway that it tries. If its tenant has no room for its values at all, it gets 503 until there is. `GET` is not affected.
