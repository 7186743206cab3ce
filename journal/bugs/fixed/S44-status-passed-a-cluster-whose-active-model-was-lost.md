# S44. After a go-on had given up the active model, `status` said nothing of it

**How it showed.** An independent tester went on without the only store that had a model's files. `status` then said ready, redundant and active, while every request for that model got 503.

**Cause.** The go-on drops the files from the state and leaves the version active. A store compared its disk only with the files that the state still lists.

**Fix.** A store's health also says whether each active version has its card, its manifest and every piece of its file. If one has not, `status` names it, says to publish it again, and does not say redundant. It still says ready, and `status --wait` still returns, because other models are served and the stores must be ready for the file to be published.

**Test.** `TestHealthNamesAnActiveModelThatLacksAFile`, in `internal/storage/store/builtin/server`.

**Cost.** Each check of health reads one small file for each active version.
