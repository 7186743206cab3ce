# DL8: nested labelled rows went by position

An independent test of the clients found it. It is [EL1](EL1-a-row-in-a-list-was-read-by-position.md), which has the cause, the fix and the test. The tester's script passes with that fix, and with [EL2](EL2-unknown-objects-went-by-position.md)'s, which replaced it.
