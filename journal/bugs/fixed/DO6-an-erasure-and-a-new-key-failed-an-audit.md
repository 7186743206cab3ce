# DO6. An erasure and a new key failed an audit

An independent test of the operator's tools found it. [EA1](EA1-a-command-did-not-outlast-its-authority.md) has the cause, the fix and the test.
