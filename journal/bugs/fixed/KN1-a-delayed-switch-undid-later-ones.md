# KN1. A delayed switch undid later ones

The journal admitted this, and an independent test of the known bugs showed it.

**How it showed.** A proxy held a switch that `curl` had sent with no `after`. The operator switched and rolled back. The old call then arrived, and new requests got the withdrawn version.

**Cause.** With no `after`, the gateway took the last switch at the time of the call's arrival.

**Fix.** A switch must have `after`. The 400 gives the number, in its text and in a field. Only the caller knows what it had seen, so no default can be right.

**Test.** `TestASwitchMustSayWhichItFollows`, in `internal/role/gateway`.

**Cost.** A script that switches over plain HTTP with no `after` must add it. The command line and the Go client already sent it.
