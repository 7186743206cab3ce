# KNO15. Another model's external data was taken for the weights

**Found by** a review of what the journal admitted.

**How it showed.** Two models of one shape had their `FILE.data` mixed up, and the program ran the wrong weights.

**Cause.** We neither wrote nor checked ONNX's `checksum`.

**Fix.** `prepare` and `model exact` write it, and the program checks any that a file has. A file from an exporter that writes none still can't be checked, except by its commitment.

**Test.** `test_another_models_data_is_refused` and `TestLoadReadsOnlyPlainFilesBesideTheModel`.

**Cost.** One pass of SHA-1 over the data whenever such a model is written or opened.
