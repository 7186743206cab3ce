# A15: seven small files meant something else to ONNX Runtime

**How it showed.** An independent review found seven files that the importer took, and computed otherwise than ONNX Runtime.

**Cause.** Each had its own:

- `Scaler` rounded a double to float32 before it subtracted.
- Picking among class labels rounded them to float32. So did adding to them and `ArgMax`, while a cast to float did not, and one to int32 did not wrap.
- An int8 or bool output of constants alone got tables, which only a float port reads.
- A missing float stayed NaN when it was cast to int64, and a comparison then hid it.
- Before trees, such a float becomes −2^63, which `Abs`, `Neg` and a division by −1 did not wrap.
- `ArgMax` took any function of one tree's leaf for a number, though it may be NaN.
- Nothing checked that the stages after the last codes give a number, and a result has 0 for NaN.

**Fix.** `Scaler` computes in doubles, labels are picked exactly and rounded by a cast to float, and `ArgMax` passes over a NaN in one tree's results. A request is refused if a float that no int64 holds is cast to one in a
network, or is then negated or divided before trees. A file is refused if it computes with labels beyond 2^23, lacks a label for some class, or has an integer output of constants. The importer now bounds
every value after the last codes by intervals, which it halves where they are loose, and refuses a file that could give NaN there or overflow a cast.

**Test.** `meaning_test.go` has a test for each, with its relatives and with files that must still be taken.

**Cost.** Those refusals. A request with a missing value is refused even if a `Where` would have dropped its cast, and a file even if `IsNaN` would have replaced its NaN. A model gets another
commitment if it does more with such a cast than index a table, picks among labels, or has `Abs`, `Neg` or `Div` of an int64 or `ArgMax` of one tree. An infinity is still given as the greatest float32, which is the known issue A38.
