# DO3. An auditor got no card after a go-on

An independent test of the operator's tools found it. [ER1](ER1-a-go-on-left-a-version-in-its-trial-unlisted.md) has the cause, the fix and the test.
