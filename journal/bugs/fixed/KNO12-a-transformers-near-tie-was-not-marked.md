# KNO12. A transformer's near tie was not marked

**Found by** an independent reading of the known issues.

**How it showed.** A transformer that ends in `ArgMax` gave either label at a near tie, with no mark. One guide admitted it, and another promised a mark.

**Cause.** Only calibrated files had margins.

**Fix.** `scaled/margins.py` marks a second score within twice the greatest error of the scores. As in a calibrated file, that margin is measured and not proved. What [A44](A44-a-calibrated-file-clamped-in-silence.md), [A153](A153-a-hidden-row-was-taken-for-uniform.md) and [KN6](KN6-quantized-models-gave-wrong-scores-with-no-mark.md) leave of other quantized files is unchanged.

**Test.** `test_a_near_tie_of_classes_is_marked`. That failed before the fix.

**Cost.** `prepare` runs one more file for such a model: 49 s for 32 s with SST-2's DistilBERT, on a busy machine. None of 100 of its texts was marked.
