# S91: keys of doubles were still rounded, and the last of two equal keys won

**How it showed.** An independent tester attacked the fix for A140. A float32 of 0.1 that was cast to a double matched the key 0.1, which it is not. A key of doubles that was listed twice gave its last value, where ONNX Runtime gives the first.

**Cause.** The keys were compared in doubles only if the operand had more digits than float32. And only the importer refused a repeated key, which never saw those of doubles.

**Fix.** The card compares every operand of doubles in doubles. `prepare` itself refuses a repeated key of any type.

**Test.** `test_a_key_of_doubles_is_not_rounded_for_a_float_and_may_not_be_listed_twice`.
