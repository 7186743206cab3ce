# LIM2. A client falls ever further behind the log

**Found by** an independent test past the limits of 0.3.0.

**How it showed.** The Go client's wait grows without bound once the seals a second, times the seconds that a call takes, pass four. `submit` and the Python package use that client.

**Cause.** Its cache makes four loads at once, and each download of a seal is one.

**Fix.** Downloads are bounded by their bytes, for each gateway. A poll's answer brings each new seal, once. A client that is seconds behind with its results sends only live requests. [The design](../../lanes-client.md) has the figures.

**Test.** `TestAClientKeepsUpWithTheSealsOfADistantGateway`, `TestAnInLineResultNeedsNoCallAfterItsPoll` and `TestAClientThatIsBehindSendsOnlyLiveRequests`.

**Cost.** A seal in a poll's answer is in base64, and so a third larger. A connection may hold 16 MiB of unread answers, where it held 2.
