# L7: three faults of the command line

An independent tester found these bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `audit` reported no problem, though a subfolder that was a symbolic link held a damaged receipt | `fs.WalkDir` neither follows nor reports a link | Links are followed, no folder is entered twice, and a link that leads nowhere is an error | `TestNoReceiptHidesBehindASymbolicLink` |
| `salt`, `model commit` and others exited 0 with their output on a full disk | The error of the write was dropped | Standard output remembers its first error, which makes any command's 0 a 1 | `TestNoCommandSucceedsIfItsOutputIsLost` |
| An interrupted `submit` of a table exited 1, and not 3 | The fetching of the card came before the check for an interruption | That is checked there too | `TestASubmitThatIsInterruptedSaysSoWhateverItsInput` |

**Cost.** `audit` refuses a folder that has a dangling link, even one that has nothing to do with receipts.
