# FXM2. A module's quotient by a whole number was refused

**Found by** an independent test of the fixes for modules and transformers.

**How it showed.** A module with `days // 7` or `days % 7` of floats was refused, before any release. 0.3.0 took it.

**Cause.** The export was tried on −10^-45, the neighbour of the constant 0. Its quotient underflows to 0, and PyTorch's floor is −1.

**Fix.** The neighbours of 0 that a module gets are ±10^-30. The export still differs for a negative number whose quotient underflows, as in 0.3.0.

**Test.** `test_floats_may_be_divided_by_a_whole_number`, in `make check-prepare`. That failed before the fix.

**Cost.** None.
