# C2: a prover kept a task for ever by pretending to restart

**How it showed.** In the simulator, one prover of three named another host just before its task was late. It was dealt the task again each time, and 2,979 requests failed in ten minutes.

**Cause.** A prover that was lost was not excluded from the tasks that it dropped, and a new attempt has a fresh allowance.

**Fix.** It is excluded from them, as after any other failure. It gets them back only if no other prover suits.

**Test.** `TestAProverCannotKeepATaskByRestarting`, in `internal/role/scheduler/plan`.

**Cost.** None.
