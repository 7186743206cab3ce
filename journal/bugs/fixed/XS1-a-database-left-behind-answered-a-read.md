# XS1. A database that a go-on had left behind answered a read

A run of `make test` from a fresh clone found it.

**How it showed.** `TestADatabaseThatAGoOnLeftBehindConfirmsNothing` failed by chance: after the go-on, the old database answered a read.

**Cause.** The store looked for a later incarnation only when it wrote to the bucket, renewed a lease or was asked for its health. The test's write can end before it reaches the bucket, as busy or too late, and the read then raced with the status. Without the write, the read is answered every time. A gateway was covered by its lease, so no tenant is known to have had such an answer.

**Fix.** The store says what has become of a request or a job only if it began to list the incarnations within the last second. A go-on or a restore waits 1.25 s between writing its incarnation and letting the database serve.

**Test.** `TestADatabaseThatAGoOnLeftBehindAnswersNoRead`. The test that failed is unchanged.

**Cost.** A go-on and a restore take 1.25 s more. A node with a lease makes no further call, since each renewal lists the incarnations.
