# NL4: a byte order mark spoiled a request file

An independent test of the clients found it.

**How it showed.** `verify`, `salt`, the page and the npm package refused a request file as Windows PowerShell writes it, though `submit` took it.

**Cause.** They did not decode the file as `submit` does.

**Fix.** They do. Package `receipt` and the second verifier, which follow the specification, still take only plain UTF-8.

**Test.** `TestARequestFileMayHaveAByteOrderMark` and `TestFrozenReceiptsVerifyInWebAssembly`.

**Cost.** The WebAssembly verifier imports `x/text`.
