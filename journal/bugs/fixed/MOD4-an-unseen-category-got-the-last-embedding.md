# MOD4. An unseen category got the last embedding

**Found by** an independent test of fitted models and modules.

**How it showed.** `nn.Embedding` raises an error for the index −1. The file scored the claim as the last category. `one_hot`, `gather`, `index_select` and `_assert_async` were alike.

**Cause.** ONNX counts a negative index from the end, and the exporter drops assertions.

**Fix.** `tracing.Tracing` sees each operator while the module is exported, and notes what it requires. Those conditions are values of the export, which its metadata lists, and every kind of file marks or refuses a request that breaks one. `logit`, `atan2` and `heaviside` require a number, since their exports give one for a NaN. An operator that is not listed is left to the made rows.

**Test.** `test_an_index_that_the_module_refuses_is_marked`, in `make check-prepare`. That failed before the fix.

**Cost.** One comparison for each index in floats. For a transformer's tokens, nothing.
