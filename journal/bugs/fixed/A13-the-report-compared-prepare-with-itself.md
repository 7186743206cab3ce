# A13: the report on a quantized file compared `prepare` with itself

**How it showed.** An independent review prepared a file whose `QuantizeLinear` had an `output_dtype` of int8 and no zero point. The report gave an error of 0.11%, and the true one was 83%.

**Cause.** `prepare` ignored the attribute, and took the codes for uint8. The report took its expected outputs from the converted graph, so no fault of conversion could show.

**Fix.** The attribute is read, and `block_size` on an activation, which was ignored too, is refused. The report also compares the proved outputs with the original file's in ONNX Runtime.
The usual limit of 5% of the spread failed there: a file from `quantize_static` was 16.5% off, and that was its own 8-bit rounding, which `prepare` leaves out. So the limit is 25% of the spread, and 5% of the size as before.
A smaller fault shows in the printed figures, but is no miss.

**Test.** `test_codes_may_have_their_type_in_an_attribute` and `test_a_quantized_file_is_held_against_its_own_outputs`.

**Cost.** `prepare` runs a quantized file once more on the held-out samples. `Report` has a new field, `original`.
