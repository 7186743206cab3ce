# YL5: `nan_to_num` was refused as doubles

**Who found it.** An independent test of the clients.

**How it showed.** A float32 model from PyTorch's TorchScript exporter was refused with "IsInf computes in doubles".

**Cause.** The exporter casts to a double before `IsInf`. `prepare` compared that with the greatest double, which the proof doesn't have.

**Fix.** A widened float is compared with the greatest float32.

**Test.** `test_a_float_may_be_cast_to_a_double_to_find_its_infinities`.

**Cost.** None.
