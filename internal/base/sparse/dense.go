package sparse

import "golang.org/x/mod/sumdb/tlog"

// A Dense is a Merkle tree of RFC 6962 that is wholly in memory, at 64 bytes a leaf. The zero value is empty.
type Dense struct {
	hashes []tlog.Hash // by tlog.StoredHashIndex
	size   int64
}

// Size counts the leaves.
func (t *Dense) Size() int64 { return t.size }

// Append adds a leaf, given its tlog.RecordHash.
func (t *Dense) Append(leaf tlog.Hash) {
	hashes, _ := tlog.StoredHashesForRecordHash(t.size, leaf, t) // ReadHashes never fails
	t.hashes = append(t.hashes, hashes...)
	t.size++
}

// Root is the root that the tree had at some size, which is at most its present one.
func (t *Dense) Root(size int64) tlog.Hash {
	root, _ := tlog.TreeHash(size, t)
	return root
}

// ReadHashes implements tlog.HashReader.
func (t *Dense) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = t.hashes[index]
	}
	return hashes, nil
}
