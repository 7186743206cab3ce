# ST3. A publication that was held up spoiled the active version

**Found by** an independent test of the stores.

**How it showed.** A gateway was paused while it stored a model. The same version was published, retired and published again at another. Once the first went on, the active version's weights were lost.

**Cause.** A piece's name has the serial of its upload, but the list of the pieces has one name, and any upload replaced it. The late list named pieces that the retirement deletes.

**Fix.** An upload after a retirement also stores its list under the version's `Floor`. Only uploads that began under that floor write there. A reader that finds a list from below the floor takes that one.
A conditional write would have needed a new Raft command, and `If-Match` in the bucket. The usual name is still written, for 0.2.0.

**Test.** "a late upload spoils no later copy" in `storetest.Conformance`, on both kinds of storage.

**Cost.** Opening a version's weights also reads the catalog. A version that 0.2.0 published again has no second list.
