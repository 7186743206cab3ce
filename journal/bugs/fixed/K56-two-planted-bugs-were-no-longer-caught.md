# K56: two planted bugs were no longer caught

The first whole run of `make check-bugs` since the fixes found this.

**How it showed.** `token-not-saved` and `wall-clock-expiry` were missed.

**Cause.** The fix for U14 has a restarted gateway ask the stores for about four seconds before it answers, and the drill tried the revoked token for only four. So it no longer tested anything. The fix for P3 counts a request's time apart from its age, so the planted change to its age failed nothing.

**Fix.** The drill tries the token for twelve seconds. The planted bug now also fails requests by their age alone, as its story says. The second checker's judge, which passed a scene in which five requests had failed, now flags every failure.

**Test.** `go run ./test/checker plant token-not-saved wall-clock-expiry` catches both.

**Cost.** None.
