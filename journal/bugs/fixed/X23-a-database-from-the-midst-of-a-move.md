# Neither command would mend a database from the midst of a move

**How it showed.** An independent tester suspected it by reading, and a test confirmed it. The database came back as it had been during `restore`, and the cluster had served since. `go-on` said to run `restore`, which said to run `go-on`.

**Cause.** `go-on` refused any database whose restore had not finished.

**Fix.** It goes on if the bucket has a later incarnation, which shows that the restore did finish. As with an empty database, the versions and tokens that the copy lacks stay lost.

**Test.** `TestGoOnMendsADatabaseFromTheMidstOfARestore`, in `internal/storage/store/external`.

**Cost.** One more listing of the bucket.
