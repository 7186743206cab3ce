# `Retry-After` overrode `--busy-limit`

**How it showed.** After one 429 that asked for a day's pause, `submit --busy-limit 5s` slept for that day.

**Cause.** The pause had no upper bound.

**Fix.** The client cuts `Retry-After` to 16 s, which is its own longest pause before jitter. So a run gives up at most 24 s after its limit.

**Test.** `TestNoGatewayCanAskForALongPause` in `client`.

**Cost.** A rate limiter that asks for more is called sooner than it asked.
