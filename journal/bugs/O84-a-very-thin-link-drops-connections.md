# O84: a very thin link drops connections

This bug is open. An independent tester found it while attacking the fix for L3.

**How it showed.** On a downlink that the kernel shaped to between 45 and 100 kbit/s, `submit` of 60 claims exited 3 in seven runs of seven. At 256 kbit/s it finished. The fix for L3 had claimed 40, from a relay with no queue.

**Cause.** By the errors and the code, the client's time-outs follow progress, but its transport's do not. It drops a connection that has been silent for six seconds, and gives a dial three. On a full queue TCP's back-off starves a connection for that long.

**Fix.** None has been tried. Those limits are what tells a frozen gateway from a quiet one, so they should grow only while the gateway's other connections are bringing bytes.

**Test.** `TestAnAnswerMayComeInBurstsSevenSecondsApart` is expected to fail.
