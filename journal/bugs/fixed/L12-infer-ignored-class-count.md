# L12: `infer` ignored `class_count`

An independent tester suspected this bug, and a test showed it.

**How it showed.** With tritonclient's `class_count`, a caller asks for the best classes in place of an output's values. The gateway answered 200 with the values. It also ignored a request to put an output in shared memory.

**Cause.** Parameters that the gateway does not know are ignored, as most are hints. These two change what the answer means.

**Fix.** Both are a 400, and nothing is recorded.

**Test.** `TestAnOutputInAFormThatIsNotOfferedIsRefused`.

**Cost.** None.
