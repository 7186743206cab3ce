package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// etcd's database has no checksums, so this package adds them. The database is a set of
// immutable records, one for each change to a key, filed under the change's revision.
//
//  1. Each record ends in a checksum of its revision and its content, which is checked at every read.
//  2. A summary, written in the same transaction as the records, says which records there are.
//  3. All else in the file is derived, and is written anew from the summary before etcd starts.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A checksum is a protobuf field (number 15, fixed32), so etcd's own parser skips it.
const checksumTag, checksumSize = 15<<3 | 5, 5

func checksum(key, value []byte) []byte {
	return le.AppendUint32([]byte{checksumTag}, crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value))
}

func withChecksum(key, value []byte) []byte {
	return append(value[:len(value):len(value)], checksum(key, value)...)
}

func withoutChecksum(key, record []byte) ([]byte, error) {
	end := len(record) - checksumSize
	if end < 0 || !bytes.Equal(record[end:], checksum(key, record[:end])) {
		return nil, fmt.Errorf("the record %.20x does not match its checksum", key)
	}
	return record[:end], nil
}

// A summary describes a whole database.
type summary struct {
	// Applied is an entry of the log as of which the records are exact.
	Applied recovery.Position
	// Compacted is the revision up to which records may have been deleted.
	Compacted int64
	// Records is the XOR of the hashes of the records' revisions.
	Records uint64
	// Digest is a hash chain over all records ever written. Members agree on it at each entry.
	Digest Digest
}

// A Digest stands for the state of the keys, and all that led to it.
type Digest [sha256.Size]byte

var summaryKey = []byte("sliceproof-summary")

// toggle counts a record in, or out again.
func (s *summary) toggle(key []byte) {
	hash := sha256.Sum256(key)
	s.Records ^= le.Uint64(hash[:])
}

func (s *summary) save(tx backend.UnsafeWriter) {
	data, _ := binary.Append(nil, le, s) // which fails only for a type of no fixed size
	tx.UnsafePut(schema.Meta, summaryKey, withChecksum(summaryKey, data))
}

func (s *summary) parse(record []byte) error {
	data, err := withoutChecksum(summaryKey, record)
	if err == nil {
		_, err = binary.Decode(data, le, s)
	}
	return err
}

// verify reads a whole database. Besides its summary it returns the index of the last entry that
// etcd applied to it, which has no checksum.
func verify(file io.ReaderAt) (s summary, index uint64, err error) {
	var found summary
	err = walkDatabase(file, func(bucket, key, value []byte) (err error) {
		meta := bytes.Equal(bucket, schema.Meta.Name())
		switch {
		case bytes.Equal(bucket, schema.Key.Name()):
			found.toggle(key)
			_, err = withoutChecksum(key, value)
		case meta && bytes.Equal(key, summaryKey):
			err = s.parse(value)
		case meta && bytes.Equal(key, schema.MetaConsistentIndexKeyName) && len(value) == 8:
			index = binary.BigEndian.Uint64(value)
		}
		return err
	})
	switch {
	case err != nil:
	case s.Applied.Index == 0:
		err = errors.New("it has no summary")
	case s.Records != found.Records:
		err = errors.New("its records are not those that were written")
	default:
		return s, index, nil
	}
	return s, 0, fmt.Errorf("etcd's database is damaged: %w", err)
}

func verifyFile(path string) (summary, uint64, error) {
	f, err := os.Open(path)
	if err != nil {
		return summary{}, 0, err
	}
	defer f.Close()
	return verify(f)
}

// prepare verifies a database that reflects at least the entry at, and readies it for etcd.
func (d *Disk) prepare(path string, at recovery.Position) error {
	s, _, err := verifyFile(path)
	if err != nil {
		return err
	}
	if s.Applied.Index < at.Index {
		s.Applied = at // the entries between changed no record
	}
	return d.derive(path, s)
}

// derive writes all of a database but its records.
func (d *Disk) derive(path string, s summary) error {
	be := backend.NewDefaultBackend(d.log, path)
	tx := be.BatchTx()
	tx.LockOutsideApply()
	for _, bucket := range schema.AllBuckets {
		tx.UnsafeCreateBucket(bucket) // unless it is there
		if bucket.ID() != schema.Key.ID() {
			tx.UnsafeDeleteBucket(bucket)
			tx.UnsafeCreateBucket(bucket)
		}
	}
	s.save(tx)
	schema.UnsafeUpdateConsistentIndexForce(tx, s.Applied.Index, s.Applied.Term)
	schema.MustUnsafeSaveConfStateToBackend(d.log, tx, d.confState())
	if s.Compacted > 0 {
		// etcd would resume a compaction before the guard is in place. The next one does its work.
		mvcc.UnsafeSetScheduledCompact(tx, s.Compacted)
		mvcc.UnsafeSetFinishedCompact(tx, s.Compacted)
	}
	tx.Unlock()
	members := schema.NewMembershipBackend(d.log, be)
	members.MustSaveClusterVersionToBackend(&version.V3_7)
	for _, peer := range d.stores() {
		members.MustSaveMemberToBackend(member(peer))
	}
	return be.Close()
}
