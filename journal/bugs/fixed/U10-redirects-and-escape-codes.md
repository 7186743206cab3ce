# The clients followed a redirect out of TLS, and printed a gateway's escape codes

**How it showed.** A 307 to plain HTTP was followed, with the token, the claim and its salt. A refusal's text could erase the error on a terminal, and write "1 of 1 verified".

**Cause.** The HTTP clients followed redirects, as they do by default, and a gateway's words were passed on as they came.

**Fix.** No redirect is followed. A refusal's or a failure's text becomes one line of at most 1,000 printable characters where it is received. Whatever else a command writes to standard error, such as a certificate's names, loses its control characters there.

**Test.** `TestFollowsNoRedirect` and `TestAGatewaysWordsAreOnePlainLine` in `client`, and `TestANoteHasNoEscapeCodes` in `cmd/sliceproof`.

**Cost.** A proxy that redirects must be given by its final address.
