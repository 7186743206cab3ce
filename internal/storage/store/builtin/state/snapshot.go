package state

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// A snapshot is a whole state as a stream, for a store that joins or for a backup. It is the state's keys
// and values, each after its length, then an empty key whose value is the state's digest.

// maxField bounds a key or a value, so that a damaged length can't exhaust the memory.
const maxField = 256 << 20

var errInconsistent = errors.New("the state's keys and values are not those that were written")

// A tally adds up a state's keys and values, to check them against its Meta.
type tally struct {
	meta Meta
	sum  uint64
}

func (t *tally) add(key, value []byte) error {
	if table(key[0]) == metaTable {
		return codec.Unmarshal(value, &t.meta)
	}
	t.sum += hash(key, value)
	return nil
}

func (t *tally) check() error {
	if t.sum != t.meta.Sum {
		return errInconsistent
	}
	return t.meta.checkVersion()
}

// Verify reads the whole state, and checks it against its Meta.
func (v *View) Verify() error {
	var t tally
	if err := v.scan(firstKey, afterLastKey, t.add); err != nil {
		return err
	}
	return t.check()
}

// WriteSnapshot writes the whole state. It leaves the checking to the reader.
func (v *View) WriteSnapshot(to io.Writer) error {
	w := newSnapshotWriter(to)
	if err := v.scan(firstKey, afterLastKey, w.add); err != nil {
		return err
	}
	return w.end(v.Meta)
}

type snapshotWriter struct{ *bufio.Writer }

func newSnapshotWriter(to io.Writer) snapshotWriter {
	return snapshotWriter{bufio.NewWriterSize(to, 256<<10)}
}

func (w snapshotWriter) add(key, value []byte) error {
	var length [binary.MaxVarintLen64]byte
	w.Write(binary.AppendUvarint(length[:0], uint64(len(key))))
	w.Write(key)
	w.Write(binary.AppendUvarint(length[:0], uint64(len(value))))
	_, err := w.Write(value) // which returns any earlier error too
	return err
}

func (w snapshotWriter) end(m Meta) error {
	return errors.Join(w.add(nil, binary.BigEndian.AppendUint64(nil, uint64(m.digest()))), w.Flush())
}

// readSnapshot calls f with each key and value. Those can be believed only once it has returned no error.
func readSnapshot(from io.Reader, f func(key, value []byte) error) (Meta, error) {
	r := bufio.NewReaderSize(from, 256<<10)
	var t tally
	var key, value []byte
	for {
		var err error
		if key, err = readField(r, key); err == nil {
			value, err = readField(r, value)
		}
		if err != nil {
			return Meta{}, fmt.Errorf("reading a snapshot: %w", err)
		}
		if len(key) == 0 {
			break
		}
		if key[0] < firstKey[0] || key[0] >= afterLastKey[0] {
			return Meta{}, errInconsistent
		}
		if err := errors.Join(t.add(key, value), f(key, value)); err != nil {
			return Meta{}, err
		}
	}
	if len(value) != 8 || Digest(binary.BigEndian.Uint64(value)) != t.meta.digest() {
		return Meta{}, errInconsistent
	}
	return t.meta, t.check()
}

func readField(r *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > maxField {
		return nil, errInconsistent
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(r, buffer)
	return buffer, err
}

// LoadSnapshot writes a snapshot into an empty database. After an error the database must be thrown away.
func LoadSnapshot(db *pebble.DB, r io.Reader) (Meta, error) {
	const batchBytes = 1 << 20
	batch := db.NewBatch()
	defer func() { batch.Close() }()
	meta, err := readSnapshot(r, func(key, value []byte) error {
		batch.Set(key, value, nil)
		if batch.Len() < batchBytes {
			return nil
		}
		err := errors.Join(batch.Commit(pebble.NoSync), batch.Close())
		batch = db.NewBatch()
		return err
	})
	if err != nil {
		return meta, err
	}
	return meta, batch.Commit(pebble.NoSync)
}
