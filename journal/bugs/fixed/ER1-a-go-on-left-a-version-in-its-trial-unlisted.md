# ER1. A go-on left a version in its trial unlisted

A review of [ZS4's fix](ZS4-an-auditor-got-no-card-after-a-go-on.md) found it.

**How it showed.** A store stopped after a version's files were stored, and before its trial had ended. A go-on from that store's log kept the version's results, but did not list it. So a gateway would give an auditor no card.

**Cause.** The go-on listed a version only if it also lacked the card.

**Fix.** It lists each version that has a result and is not in the catalog.

**Test.** `TestAGoOnKeepsTheCardsOfTheResultsThatItKeeps/in_its_trial`.

**Cost.** None.
