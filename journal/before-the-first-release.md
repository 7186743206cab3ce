# What the reviews changed before 0.1.0

Independent reviews found several hundred bugs. [bugs](bugs) has a page for each that was fixed, and the [known issues](../README.md#known-issues) are those that are open. These are the changes up to 0e5af0d that a user could notice.

## Running a cluster

- **Folders and databases.** Lay out a cluster again, since its files have new keys and fields. Run `store migrate` on a database. The bucket's keys must allow listing, and nothing is accepted while the bucket can't be reached.
- **Commands refuse more.** `init`, `up`, `backup`, `restore`, `store go-on`, `keys` and `tenant` refuse an old or copied folder, or a step that would lose data. `audit` refuses a `--log-key` that would check nothing, and with no `--head` verifies the whole log.
- **Exit codes.** No command exits 0 if its output could not be written. `audit` follows symbolic links, and refuses a folder with one that leads nowhere.
- **Old copies.** `up` refuses a copy that was made just after a restore, once the cluster has run again, and an old copy in which only some stores were restored. It runs no store of a cluster that it has run on external storage. It stops if it can't look into the user's configuration folder.
  `up` refuses a copy from before the cluster last ran on that machine, even if the newer folder has been moved or deleted, and no older spare stops the live folder. In the operator's folder, `restore` refuses a store that has neither its data nor its address there, unless `--stores` names it. A sealed store stays sealed if its state is lost. `fsck` finds an old list of the models' files, and `status` gives the error of an archive that can't be written.
- **Backups and copies.** `backup` keeps what an interrupted update has left, and refuses the folder if the cluster has lost that. `restore` asks the stores that it restores whether they are running. `up` remembers the copies of a folder that it has run. `restore` and the move compare what was confirmed, and not how much. `fsck --dir` reports a wiped store at any of this host's addresses. Of two changes to a tenant's limits at once, one fails, and neither is lost. A replaced store's successor must be able to reach its own address.
- **Restores.** `restore` tells every gateway, and refuses beside a silent node unless `--without` names it. An incarnation's counter has ten digits after a restore or a go-on.
- **After a go-on or a restore.** A gateway that missed it hears of it from any other gateway, and stops serving what was undone. On external storage `store go-on` now tells the gateways too, and needs a silent one named with `--without`. A database or a bucket that it left behind confirms nothing, and a damaged marker is written again.
- **Replaced stores.** A gateway hears of a replacement from any other gateway. `restore` needs `--accept-loss` if a store has been replaced since the backup.
- **Disk errors.** A store whose disk returns errors, or has no byte left, no longer exits. It stops voting, says why in `status`, and rejoins by itself.
- **Keys and failed disks.** `keys replace authority` succeeds only if it has made a key. An authority is valid from 1970, so a wrong clock can't break later chains. A store whose disk is dead or read-only does not keep the others from a quorum.
- **Checks and keys.** `fsck` of a running store exits 3 if it can't ask the cluster. A renewal of certificates makes earlier copies of the folder old. A command that can't be logged is not run. Inclusion files are served without a quorum.
- **Clocks.** No command issues a certificate while its host's clock is over 12 hours from most of the gateways'.
- **The log with no quorum.** A gateway that has restarted serves consistency proofs while the stores have no quorum, or the database no standby, so clients with the log's key get their finished results.

## PostgreSQL and S3

- **The move to PostgreSQL.** It asks the running stores and seals them, so stop them after it and not before. A move beside stopped stores needs `--accept-loss`. The seal names one database and bucket, and neither `restore` nor `store go-on` ends it. `backup` refuses to write over a request, a switch or a change of tokens that the stores have lost.
- **Faults of the database.** A slow one means busy, and `status` says slow. Finished results and their inclusion files can be read while no standby answers.
- **Databases.** One that was only partly restored is refused. After `store migrate`, a gateway of an earlier release no longer stops a rolling upgrade. The bucket may lose `incarnations/1`, or either of the two objects that each later incarnation now has. A go-on or a restore takes its counter from the clock, as on the built-in stores.
- **Faults of the bucket.** `status` says not ready while the bucket refuses writes, or one transfer keeps failing, and another gateway takes over if it can make that transfer. `fsck` and `audit` exit 3 for an object that gets no answer, and don't call it damaged. A write is read back unless its ETag is the object's MD5. `status` names each object that the bucket is known to have lost, until it is mended, and `fsck` goes on below a lost segment. Slow writes alone leave `status` ready. A gateway that a move has left on the stores stops when it hears of that.

## Scheduling

- **Failures.** No request fails during an outage of the stores or the bucket, whichever gateway is the scheduler. One fails after twice the deadline with a quorum, with no prover away and with no task done for it, for older requests or for late work, or else at forty deadlines. After an outage of the stores or the bucket, however long, it first gets a whole deadline. A backlog that needs longer can still fail (T21).
  Requests whose manifest was missing from the bucket are served once it is back.
- **Recovery.** A version that no prover can prove no longer keeps the others out of the provers' memory, and `status` names it. The queue is soon made up after the loss of all provers. A scheduler whose gateway is starved makes way for another, at most once in ten minutes.
- **A scheduler that is cut off.** One that reaches only the stores, and no prover, makes way for a gateway that the provers reach, even in an idle cluster, and as often as it is elected.
- **Provers.** At most 128 replicas connect, unless `--max-replicas` says otherwise. A prover that restarts adds no capacity until it has been timed. Admission leaves slack for the loss of a prover, so less may be queued. Versions that don't fit in the provers together take turns. A version's trial gives way to requests that it might make late, so publishing may take longer on a full cluster.
- **Large models.** A gateway refuses a model of over 240 MiB, or a busy one of over 96, unless its `GOMEMLIMIT` was raised, and says to what. Batches are smaller if a boundary would have over about 100 MiB, or if the provers are short of memory beside two versions. A model is refused if even its smallest batch has such a boundary.

## The API and the clients

- **The API.** An `infer` of several rows is recorded whole or not at all, and its nesting must follow its shape. One that asks for `class_count` or shared memory is refused. A body that is too slow gets 408. Callers take turns, so a flood may get no answer in place of busy. A client must offer X25519 or P-256.
- **Clients.** No one gateway's refusal or false answer ends a request while another gateway is up, and a proxy's own page counts as a gateway that is down. A table is refused if its pinned versions take different inputs.
  With the log's key they believe no acceptance or failure that is not signed. `TrySubmit` returns `ErrTryLater` for a request that it did not send. Each line of results has `model_name` and `fingerprint`.
- **The tenant's name.** Our clients send it with each submission, and a gateway refuses one whose token is another tenant's, so a mistyped `--tenant` spends no ID.
- **Slow links.** `submit` works on a thin downlink: the time-outs at both ends follow progress, and with `card=omit` no result brings the card again. A gateway that drips an answer holds a call for five minutes at most.
- **Tables.** An input of one value needs a column of exactly its name. Numbered columns must be in order.
- **Shapes in Python.** A model whose first dimension is not the batch can be run and scored, with a row for each claim.

## Models

- **Models.** Prepare and publish models again: the commitments of prepared models and of some trees have changed. A result may be marked as saturated inside the model, and an output may be `null` for NaN. Files whose meaning is in doubt are refused.
- **Flags for clamps and near ties.** A file from `quantize_static` reports the clamps inside it, so it has another commitment and costs up to about half as much again. A prepared model also marks a near tie, and an integer output that can't be exact is refused.
  A file from `quantize_static` also marks a negative value where all its samples were positive, if its declared shapes show that no `Relu` was there. A file from any other quantizer, or one of 16 bits, reports its clamps too, and a `QLinearSoftmax` marks an exact tie. Such files get other commitments.
- **Integers in prepared models.** An output of integers of any type is exact or marked. `prepare` refuses one that comes from rounded integers, and so it does such an index. Arithmetic on an input of doubles or wide integers is no longer rounded to float32, so prepare such files again.
- **Masks, labels and short floats in prepared models.** A result is marked if a mask raises a score or hides a whole row, or if saturated sigmoids tie. Labels and mapped categories stay integers. A model that computes in float16, or uses `SOFTMAX_ZERO`, is refused. Prepare such files again.
- **Categories and scalers in prepared models.** `OneHotEncoder` truncates a float, `LabelEncoder` tells doubles apart, `Imputer` keeps integers, and a `Scaler` rounds integers to float32, all as in ONNX Runtime. Prepare such files again.
- **Steep functions in prepared models.** `prepare` bounds the rounding error of every value, and marks a result wherever a steep function or a softmax could magnify it. Its report says where it had to estimate instead. Classifiers mark up to about 3% more results, and small networks are more often split. Prepare models again.
- **What samples can't show.** `prepare` refuses a score that is the same for all samples, and reports the errors that a few large sums hid. A prepared model marks a factor that rounding has lost, and a hidden row or a raised score that was harmless only by chance. It gives no score for a NaN in a `Binarizer`. Prepare such files again.
