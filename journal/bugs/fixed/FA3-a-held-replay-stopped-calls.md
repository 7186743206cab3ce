# FA3. A held replay stopped calls

An independent test of the fix of YX2 found it. [FA1](FA1-an-archiver-was-taken-for-a-standby.md) has the cause, the fix and the test.
