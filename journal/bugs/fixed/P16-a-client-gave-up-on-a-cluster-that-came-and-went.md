# P16: a client gave up on a cluster that came and went

An independent check of the promises found this bug.

**How it showed.** Amid many faults of PostgreSQL, the shipped clients ended as "unreachable" in three runs of four, though submissions were accepted in every 10 s.

**Cause.** The minute of patience was each call's own. An attempt at a gateway can take 8 s, so a call had few, and could be unlucky in all.

**Fix.** A call goes on while any other call of the client has succeeded within the patience, up to ten times the patience.

**Test.** `TestACallGoesOnWhileOthersSucceed`.

**Cost.** A call that can never succeed ends after ten minutes, and not one, if the client is otherwise busy. A client with only one call in progress can still be unlucky.
