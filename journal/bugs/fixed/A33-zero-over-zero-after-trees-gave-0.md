# A33: zero over zero after trees gave 0

**How it showed.** A sum of trees that was divided by itself gave 0 where the sum was 0, and ONNX Runtime gives NaN. The comparison with ONNX Runtime had hidden this, since it took any number for a NaN.

**Cause.** The card's stages computed the NaN, and both verifiers then replaced it by 0.

**Fix.** A float result keeps its NaN, which is `null` in JSON, as a missing input is. The stages are computed from proved codes by whoever verifies, so nothing more is proved. Refusing the file was no fix: intervals can't
show that the sum under a softmax or a calibration is never 0, so ordinary classifiers would have gone with it.

**Test.** `TestZeroOverZeroAfterTreesIsNotANumber` and `TestAFloatResultThatIsNotANumberIsNull`. `TestOddFilesMeanWhatTheyDoToONNXRuntime` now demands NaN for NaN, and the greatest float32 for an infinity, and one of its files
failed that before the fix. `TestPortsGiveTheSameCodesAndValues` holds the two verifiers to the same NaNs.

**Cost.** A client of such a model must expect `null` among a float output's data. No commitment or receipt changes.
