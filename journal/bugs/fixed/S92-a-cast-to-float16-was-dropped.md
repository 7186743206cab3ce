# S92: a cast to float16 was dropped

**How it showed.** An independent tester cast an amount to float16 and back, and compared it with 10,000. The amounts 10,001 to 10,004 were greater, with no mark, and in ONNX Runtime they are not. So it was with bfloat16 and floats of 8 bits, and with int4.

**Cause.** A cast to a shorter type left no node, and added nothing to the bound on a value's error.

**Fix.** `prepare` refuses a node that computes in such a type, or casts to one, if it depends on the request. Weights and tables may still be stored in one and widened, since that rounds nothing.
We did not follow the roundings instead, since ONNX Runtime itself leaves out some of them, by which kernels it has. So the file's meaning is in doubt.

**Test.** `test_a_cast_to_a_short_type_is_refused` and `test_weights_may_be_stored_as_short_floats`.

**Cost.** A network that was converted to float16 with ports of float32 used to be prepared, and is now refused. Its float32 original is taken.
