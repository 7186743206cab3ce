# CL16: Incomplete hung a pool of processes

An independent test of the clients found it.

**How it showed.** A worker raised `Incomplete`, and its parent waited for ever.

**Cause.** The exception could be pickled, and not unpickled.

**Fix.** It has a `__reduce__`.

**Test.** `test_an_incomplete_call_passes_between_processes`.

**Cost.** None.
