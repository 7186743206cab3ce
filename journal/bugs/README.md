# Bugs

Independent reviews of version 0.1.0, at 09d26a3, found these bugs. Each page says how one showed, what caused it, how it was fixed, which test shows it and what the fix cost.
Those that are still open are the [known issues](../../docs/known-issues.md).

An ID's letter names the review that found the bug.

| Letter | Review | Letter | Review |
|---|---|---|---|
| S | the built-in stores | C | the scheduler and the provers |
| X | PostgreSQL, S3 and keys | Z | the proofs |
| A | the importer and the clients | Y | a dishonest operator |
| G | the gateway | P | the promises, checked from outside |
| U | what the other reviews had not tried | K | what the project had admitted |
| W | long runs of mixed load | T, L, O | later testers of the core, the clients and the operator's tools |
| F | faults, before 0.2.0 | B | the rules of 0.2.0 |
| Q | the features of 0.2.0, used together | R | the long checks, before the release of 0.2.0 |
