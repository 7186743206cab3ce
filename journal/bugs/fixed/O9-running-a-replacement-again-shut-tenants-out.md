# O9: running a replacement of the authority again shut the tenants out

**Who found it.** An independent tester.

**How it showed.** `keys replace authority` was killed three times, and run again as the guide says. It ended by saying that tenants' copies of `ca.pem` went on working, and none did.

**Cause.** Each run makes a new authority, and a chain holds the links to only three earlier ones.

**Fix.** While the last replacement is unfinished, a run that would drop a link is refused, and says to finish with `keys retire authority`. If the folder itself was left half written, it completes that first (see [O40](O40-a-replacement-that-replaced-nothing.md)). The message now says which copies work.

An interrupted run still counts as one of the three. Taking up its authority again would spare that, but an operator who replaces a stolen key would then be left with the same one.

**Test.** `TestRunningAReplacementAgainShutsNoTenantOut` in `internal/node/deploy`.

**Cost.** From the fourth replacement on, each must be retired before the next.
