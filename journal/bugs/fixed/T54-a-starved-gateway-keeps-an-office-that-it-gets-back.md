# T54: a starved gateway keeps an office that it gets back

An independent tester found it while attacking the fix for T4.

**How it shows.** The scheduler's gateway has a twentieth of its time, and resigns. The healthy gateway takes over, and is then restarted. The starved one is elected again, and stays for up to ten minutes. Nine requests in ten are answered busy, and the rest are late. None fails.

**Cause.** A gateway resigns over a slow seal at most once in ten minutes, in case the others are as slow. It does not know that the term in between had fast seals.

**Fix.** The scheduler [makes no seals](../../roles.md), so it has none to resign over. A starved sealer's seals get copies, and it is then passed over.

**Test.** `TestASlowSealerIsPassedOverUntilItHasRecovered`.
