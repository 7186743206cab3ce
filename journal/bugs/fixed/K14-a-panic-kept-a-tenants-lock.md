# K14. A panic in a shared load locked a tenant out, and hung others

**How it showed.** After a load panicked, the tenant's later loads all timed out, and a call that shared the load never ended. No input is known that makes a load panic.

**Cause.** The lock was given up, and the others were told, only if the load returned. Beside that, the rows of an `infer` call run in goroutines of their own, where a panic would have ended the whole gateway.

**Fix.** Both are deferred, and those who shared the load get an error. A panic in a row becomes that call's 503.

**Test.** `TestAPanicInALoadEndsOnlyThatLoad` and `TestAPanicInOneRowEndsOnlyItsCall`.

**Cost.** None.
