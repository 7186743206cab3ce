# A refusal is final

**The problem.** A call may have several copies on their way: to several stores, or through several gateways. Any may arrive after another was answered. The code's rule was that a write may be repeated
without harm, which speaks only of a write that succeeded. [REC1](bugs/fixed/REC1-a-refused-cancel-fails-the-next-job.md) showed a refused one taking effect.

## Options

| Option | Why not, or why |
|---|---|
| Drop a call whose context has ended | It only narrows the race. A proposal that waits in a connection to the leader has no context |
| Give each process a session with an epoch, and raise that before passing on any refusal | One mechanism for all writes between a gateway and the stores. It does nothing for a client that moves between gateways, and it adds a commit to refusals, which come in floods |
| Record every refusal under a nonce | The records stay for good. That is fine for an admin's calls, and not for a tenant's |
| **Name what the sender saw, and record only an admin's refusals** | Chosen. Most writes did so already |

A cancellation names its job's time of acceptance, and not the job's number. A forced recovery can renumber a job, and the number is hidden from tenants, since it would show how many jobs the others send.

## Every write

| Write | Is refused if | Which is final because |
|---|---|---|
| Accept | the version is not active | it names the switch, and those only go on |
| | its ID, its rival or one of its set is known | it names the last expiry, and only an expiry frees an ID. On PostgreSQL a process's attempts follow each other, since each holds the state's row until it ends |
| | the disks are full | that is a 503, and so no refusal |
| Upload, piece | the tenant has too much | a late copy makes only an upload or a piece that no job names, and those are swept |
| Job | the version is not active, or the upload is gone | neither comes back |
| | the tenant has too much, or the name is taken | the upload is marked, or dropped |
| Cancel | there is no such job | it names a job that has been accepted already |
| Switch | it is overtaken, or the version is unpublished or retired | it names the last switch; the refusal is recorded |
| Retire, or publish again | it is overtaken, or the version is unpublished or in use | it names the life's serial; the refusal is recorded |
| Limits, keyring | another change came first | it names the serial |
| Token, revocation, erasure | the gateway finds a conflict, or no such name | the call has a revision. The sets only grow, and an erasure that must wait gets 503 |
| Finish | a request is not open | it names each header and each job's time, and its commit names the parent segment |
| Elect | the heartbeat has moved | it names the heartbeat. A late challenge can still win a term, which costs only time |
| Publish, link, batch, cached value | never | |

**What is left.** A request or a job that one gateway refuses as busy may be recorded by another gateway that the client had left without an answer. The promises say so: a submission with an unknown answer may be recorded later.
The same holds of a cancellation without `accepted`, and of a retirement without `revision`. Our own clients send both.
