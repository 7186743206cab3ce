# P1: a scheduler that could not hear the stores granted the same headroom again and again

**How it showed.** The scheduler's gateway was cut off from the stores for 7 s. The other gateway accepted its whole share anew every 0.45 s, and accepted requests were late or failed.

**Cause.** A gateway forgot a permit 250 ms after spending it, on the belief that the scheduler had seen the request by then. Nothing checked that.

**Fix.** `Follow` says as of when its news is complete, and says so while nothing changes too. A grant carries the age of that, and a gateway keeps every younger permit. A scheduler whose news is 15 s old gives no grant. A prototype went by the last change and kept permits for 15 s at most, so a longer stall would have granted the room again. An independent review broke the first fix: a built-in store caught up only before it said that there was no news. One that lagged, and so had old news, said that this was all, and a scheduler that followed it seemed up to date. Now a store catches up before every page.

**Test.** `TestASchedulerThatCannotHearTheStoresGrantsItsHeadroomOnce`, in `internal/role/scheduler`, the stores' conformance test of a follower, and `TestAStoreThatLagsNeverTellsAFollowerThatItHasHeardAll`, in `internal/storage/store/builtin/server`.

**Cost.** A request is counted twice for a little longer, up to about two seconds after an idle time, so a nearly full cluster refuses a little sooner. A grant has one more field. Each page for the scheduler, of which there are about five a second, costs the built-in stores a round of messages with no disk.
