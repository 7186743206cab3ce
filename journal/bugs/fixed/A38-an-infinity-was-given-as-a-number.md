# A38: an infinity was given as a number, with no warning

**How it showed.** It was found while the first fixes to the importer were reviewed. The logarithm of a probability of 0 came out as −3.4e38, where ONNX Runtime gives −∞, and the result was not marked.

**Cause.** JSON has no infinity, so an output is clamped to float32's range. That clamp was not counted as a saturation.

**Fix.** A result with an output at either end of that range is marked as saturated, by both verifiers and so by the gateways and the clients. The rule is in section 3 of the protocol. Nothing that is proved changes.

**Test.** `TestAnInfinityIsNotGivenAsANumberInSilence`, and `TestPortsGiveTheSameCodesAndValues` holds the Python verifier to the same rule.

**Cost.** An output that really is the greatest float32 is marked too. The outputs' stages are run twice for each result.
