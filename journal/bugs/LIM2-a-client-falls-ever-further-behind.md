# LIM2. A client falls ever further behind the log

**Found by** an independent test past the limits of 0.3.0. It is open.

**How it shows.** The Go client's wait grows without bound once the seals a second, times the seconds that a call takes, pass four. `submit` and the Python package use that client.

**Cause.** Its cache makes four loads at once, and each download of a seal is one.

**What would cure it.** Bound the downloads by bytes, or send each new seal with the answer of a shared wait.

**Test.** `TestAClientKeepsUpWithTheSealsOfADistantGateway` is marked as expected to fail.
