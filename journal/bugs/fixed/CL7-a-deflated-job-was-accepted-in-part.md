# CL7: a deflated job was accepted in part

An independent test of the clients found it.

**How it showed.** A body of three deflate streams became a job of the first one's lines.

**Cause.** Nothing read past the first stream's end.

**Fix.** A body that goes on there is refused.

**Test.** `TestADeflatedBodyIsReadWholeOrRefused`.

**Cost.** None.
