# KN37. Ended jobs stay in the ledger

An audit of what the project had admitted listed this. With no retention, each job's record stays for good.

**How far it goes.** The running nodes keep the records on disk, though a store's start copies them. The first thing to fail is `backup`. With 200,000 made-up records, each took 593 bytes, and 856 more while `Contents.Includes` compared it.
An update holds two ledgers, so at 6,000 jobs a day it needs 6 GB more each year.

| Way out | Why it was not built |
|---|---|
| Compare hashes of the records | It would at best halve the memory, which still grows |
| Stream the records through backup and restore | `Contents` is one value, which both kinds of storage read, compare and load. Each of those would need a second pass over one instant of the ledger |
| [Move an ended job's record into the log](../../jobs.md#the-records-of-ended-jobs) | This removes the cause. But a store of 0.2.0 would not look there, and would accept the job's name again during an upgrade. It needs a release that can read such records first |

**Test.** `TestTheLedgerKeepsNoJobThatHasEnded`, which is expected to fail.

**Fixed in 0.3.0**, by [the third way](../../filing-jobs.md). The test passes.
