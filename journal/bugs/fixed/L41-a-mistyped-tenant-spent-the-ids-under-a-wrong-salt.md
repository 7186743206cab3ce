# L41: a mistyped tenant spent the IDs under a wrong salt

An independent tester found this bug.

**How it showed.** `submit --tenant insurer-1` was run with the token of `insurer-01`. Up to all 300 IDs were accepted before the first receipt showed the mistake. The corrected command then exited 1 for good, since those IDs had been sent with other salts.

**Cause.** Salts are derived from the name that the client was given, and the gateway goes by the token. Nothing compared the two before a request was recorded.

**Fix.** A submission carries the name in the header `Sliceproof-Tenant`, and a gateway answers 403, with the true name, if the token is another's.

**Test.** `TestASubmissionThatNamesAnotherTenantSpendsNoID` in `internal/role/gateway`, and `TestASubmissionNamesTheTenantOfItsSalt` in `client`.

**Cost.** One more optional header in the API. A proxy that strips it brings the bug back.
