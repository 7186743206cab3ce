# A `go-on` that another had overtaken stopped the database later

**How it showed.** An independent tester suspected it by reading, and a test confirmed it. Of two `go-on`s at once the slower failed, but first wrote a later incarnation to the bucket. The next gateway to start took the database for an old one, and all stopped until a further `go-on`.

**Cause.** A repair claimed its incarnation in the bucket without asking whether it could still end.

**Fix.** It first records the counter in the database, in a step that fails once another repair has ended or has recorded its own. So the repair that ends has the highest counter.

**Test.** `TestAGoOnThatIsOvertakenLeavesTheDatabaseServing`, in `internal/storage/store/external`.

**Cost.** One more transaction in a repair, and a new field in the state.
