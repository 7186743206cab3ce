# ZA3. A lost, expired segment stops an audit from outside

An independent test of access and audits found it. KN10's fix caused it, and **it is open**.

**How it shows.** The cold bucket loses the first packs after their results have expired. `audit --gateway --from` of a later period then exits 3, and blames the stores. With `--dir` or `--period-only` it passes.

**Cause.** A gateway names the notice of an expiry only along with an expired segment. `expiryHints` stops at the first segment that it can't read, so the audit has no hint, and reads from segment 1.

**Options.** We have built none. To pass over unreadable segments may cost 30 s for each, and finds no hint if all the expired ones are lost. The gateway could name the notice with no segment, which adds to its API.

**Test.** It has none.
