# MO13: Four ordinary pipelines were refused

**Who found it.** An independent test of models.

**How it showed.** `prepare` refused 70 IDs of ten digits, NaN for an unknown category, and skl2onnx 1.21's bins and isotonic calibration.

**Cause.** Wide keys were compared one by one, for which the card has little room. No file may hold a NaN. That exporter compares and interpolates in doubles.

**Fix.** The importer takes a `LabelEncoder` of doubles, which `prepare` writes for over 32 keys. The NaN is 0 / 0. Pairs of floats now compare with constants and compute with a table's entries, under a guard against deep cancellation.

The first version marked each training row that lies on a knot, as near a jump. An interpolation has none there, so those comparisons get no guard.

**Test.** Five tests in `test_ordinary.py`.

**Cost.** An isotonic calibration costs about ten times as much as its logistic regression. A file with over 32 wide keys needs sealers of 0.2.1.
