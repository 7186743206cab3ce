# WB11: the verifier gave vague reasons

An independent test of the pages found it.

**How it showed.** A folder, a job's list, a lone request file, two of those, or a mistyped key each got another mistake's message, or none.

**Cause.** The page had no words for them.

**Fix.** Each has its own, and names the command that applies.

**Test.** `TestTheVerifierPageSaysWhatIsWrongWithItsFiles`.

**Cost.** None.
