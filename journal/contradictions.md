# Where the documents disagreed

An independent reading of 0.2.0 listed fourteen places where two documents disagreed, and six where one was false of the code. This is what became of each.

| About | What is so | Why the stronger one can't be kept |
|---|---|---|
| `fsck` changes nothing | On external storage it repairs | An erased row that has come back must go |
| No store reads a claim | With a master key | A key that is drawn by default, and that nobody knows to keep, would lose data |
| An admin reads no request | It reads the log | It can give itself an auditor's token |
| A receipt has 180 KiB | Beside its card and outputs | Outputs may be a million values |
| A 404 means never accepted | Or expired | Retention must delete the ID too |
| No tenant shuts another out | It can fill the disks | A default rate would refuse honest work |
| Stores restart singly while a zone is away | They do, and work waits for each | One of three is no majority |
| Retention is late only in an outage | Also while the cold bucket is down, or settings differ | In doubt nothing may be deleted |
| An erasure is for good | While any copy of it is left | Promise 8 |
| Every line has an outcome | But for what a restore or go-on lost | That holds for lone requests too |
| An `infer` is whole or busy | Its new rows are | Busy promises that no ID is spent |
| The scheduler verifies each proof | Most slices are verified by their join | The promise is kept, and the page was loose |
| Live work is due in the target | That is an aim | The brief promises only the deadline |
| Who may publish; which tables `prove` takes | Owners too; all three kinds | The help was too narrow |
| A private model answers 404; `tenant add` issues no second token; `still_pending` | Mended in the code or the page | |
| A target latency is at most half the deadline | Up to all of it | Refusing it would break a setting that works |
| Handlers only parse; only stores hold what must last | The pages now say what else does | |

One result of ResNet-18 was marked in the run behind the table of trained models.
