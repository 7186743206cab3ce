# DES11. Small faults of the scheduler

**Found by** a review of the design of 0.3.0.

**How it showed.** A measurement that could not be saved was dropped in silence. A stack that the stores refused counted as a timing of the stores. The log blamed the provers' memory for a batch that was given up for want of a sealer.

**Cause.** Three errors were not looked at, `Unstored` called `Stored`, and two causes shared one message.

**Fix.** A failed save is logged, a refusal is not timed, and the message names both causes. The review's fourth point, that the room for bulk work is computed in two places, shows no fault, and was left.

**Test.** `TestARefusedStackSaysNothingOfTheStoresSpeed` failed before the fix. `TestATermDoesWithoutMeasurementsThatCannotBeReadOrSaved` waits for the warning, but was not seen to fail at that step. The message has no test.

**Cost.** None.
