# FA2. An archiver stopped a sound cluster

An independent test of the fix of YX2 found it. [FA1](FA1-an-archiver-was-taken-for-a-standby.md) has the cause, the fix and the test.
