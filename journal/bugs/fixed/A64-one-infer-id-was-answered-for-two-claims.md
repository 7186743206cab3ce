# A64: one `infer` ID was answered for two claims

An independent tester found this bug at dfa11fa.

**How it showed.** A call of one row and a call of several, with the same `id` and other values, both got 200.

**Cause.** One row is recorded as `ID`, and several as `ID.0`, `ID.1` and so on. Neither kind of call was refused for the other's records.

**Fix.** Each looks for the other's records first, and is a 409 if they exist. Two such calls that are sent at the same time can still both be accepted. They are then separate requests, each with its own ID, outcome and receipt, which the answer names.

**Test.** `TestOneInferIDIsNotTakenByACallOfOneRowAndOneOfSeveral`.

**Cost.** A new `infer` of one row makes two more reads. It is refused if `ID.0` and `ID.1` were both used by a `PUT`.
