# DO4. A move gave an expired tenant a token

An independent test of the operator's tools found it. [EA2](EA2-a-move-readmitted-an-expired-tenant.md) has the cause, the fix and the test.
