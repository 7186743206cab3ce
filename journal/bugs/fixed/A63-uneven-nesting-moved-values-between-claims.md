# A63: `infer` moved values from one claim into another

An independent tester found this bug at dfa11fa.

**How it showed.** The shape [2, 3] with the data `[[1,2],[4,5,6,7]]` was scored as `[1,2,4]` and `[5,6,7]`, and both IDs were spent.

**Cause.** The inner brackets were dropped, and only the total was compared with the shape.

**Fix.** Each inner list must be one whole block of the shape, such as a row, or the call is a 400.

**Test.** `TestNestingThatIsNotTheShapesIsRefused`.

**Cost.** None.
