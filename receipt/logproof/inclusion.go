package logproof

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

const inclusionHeader = "c2sp.org/tlog-proof@v1\n"

// MaxInclusionSize bounds an inclusion file, so that a reader knows when to stop.
const MaxInclusionSize = 64 << 10

// ErrNotIncluded rejects an inclusion file whose paths don't lead to its checkpoint, or that is
// for another outcome.
var ErrNotIncluded = errors.New("the log is not shown to hold it")

// An Inclusion shows that the log holds one outcome. Its file is a c2sp.org/tlog-proof of the entry,
// with the entry and the leaf as its extra data. It is apart from the receipt, whose bytes never change.
//
// By itself it shows only that the operator signed that history. Comparing its checkpoint with
// others' is what exposes a fork.
type Inclusion struct {
	Leaf
	Entry Entry
	Index int64 // of the entry, which is its segment's number less one
	Proof tlog.RecordProof
	// Checkpoint is signed.
	Checkpoint []byte
}

// A Leaf is an outcome's record, and its path to its entry's root.
type Leaf struct {
	Position uint32
	Record   []byte
	Path     tlog.RecordProof
}

// Bytes encodes the leaf.
func (l Leaf) Bytes() []byte {
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, 8+len(l.Record)+len(l.Path)*tlog.HashSize), l.Position)
	b = append(binary.LittleEndian.AppendUint32(b, uint32(len(l.Record))), l.Record...)
	for _, h := range l.Path {
		b = append(b, h[:]...)
	}
	return b
}

// ParseLeaf inverts Bytes.
func ParseLeaf(b []byte) (Leaf, error) {
	if len(b) < 8 || uint64(binary.LittleEndian.Uint32(b[4:])) > uint64(len(b)-8) {
		return Leaf{}, ErrMalformed
	}
	end := 8 + int(binary.LittleEndian.Uint32(b[4:]))
	if (len(b)-end)%tlog.HashSize != 0 {
		return Leaf{}, ErrMalformed
	}
	l := Leaf{Position: binary.LittleEndian.Uint32(b), Record: b[8:end]}
	l.Path = slices.Grow(l.Path, (len(b)-end)/tlog.HashSize)
	for h := range slices.Chunk(b[end:], tlog.HashSize) {
		l.Path = append(l.Path, tlog.Hash(h))
	}
	return l, nil
}

// Bytes encodes the file.
func (in *Inclusion) Bytes() []byte {
	extra, proof := slices.Concat(in.Entry.Record(), in.Leaf.Bytes()), FormatHashes(in.Proof)
	file := append(make([]byte, 0, 64+len(extra)*4/3+len(proof)+len(in.Checkpoint)), inclusionHeader+"extra "...)
	return fmt.Appendf(base64.StdEncoding.AppendEncode(file, extra), "\nindex %d\n%s\n%s", in.Index, proof, in.Checkpoint)
}

// Tidy undoes what mail, editors and shells do to a checkpoint or an inclusion file: it mends the ends of the lines and of the file.
// Only files that people hand over need it. Their signatures are then checked as usual.
func Tidy(file []byte) (tidy []byte) {
	for line := range bytes.Lines(bytes.TrimSpace(bytes.TrimPrefix(file, []byte("\ufeff")))) {
		tidy = append(append(tidy, bytes.TrimRight(line, " \t\r\n")...), '\n')
	}
	return tidy
}

// IsInclusion says whether a file begins as an inclusion file does.
func IsInclusion(file []byte) bool { return bytes.HasPrefix(file, []byte(inclusionHeader)) }

// ParseInclusion inverts Bytes, accepts no other spelling, and verifies nothing.
func ParseInclusion(file []byte) (*Inclusion, error) {
	if len(file) > MaxInclusionSize {
		return nil, fmt.Errorf("the inclusion file is %w: it is longer than %d bytes", ErrMalformed, MaxInclusionSize)
	}
	proof, checkpoint, _ := strings.Cut(strings.TrimPrefix(string(file), inclusionHeader+"extra "), "\n\n")
	extra, proof, _ := strings.Cut(proof+"\n", "\nindex ")
	index, proof, _ := strings.Cut(proof, "\n")
	decoded, badExtra := base64.StdEncoding.DecodeString(extra)
	entry, rest, ok := cutEntry(decoded)
	leaf, badLeaf := ParseLeaf(rest)
	n, badIndex := parseIndex(index)
	hashes, badProof := parseHashes(proof)
	in := &Inclusion{leaf, entry, n, hashes, []byte(checkpoint)}
	if !ok || errors.Join(badExtra, badLeaf, badIndex, badProof) != nil || !bytes.Equal(in.Bytes(), file) {
		return nil, fmt.Errorf("the inclusion file is %w", ErrMalformed)
	}
	return in, nil
}

// Verify checks that the leaf's record is under the file's checkpoint, and returns that
// (log.md, section "Formats").
func (in *Inclusion) Verify(k *Key) (Checkpoint, error) {
	c, err := k.OpenCheckpoint(in.Checkpoint)
	if err != nil {
		return Checkpoint{}, err
	}
	if !in.Entry.has(in.Leaf) || tlog.CheckRecord(in.Proof, c.Size, c.Root, in.Index, tlog.RecordHash(in.Entry.Record())) != nil {
		return Checkpoint{}, errPath
	}
	return c, nil
}

var errPath = fmt.Errorf("%w: a path does not lead to its root", ErrNotIncluded)

func (e Entry) has(l Leaf) bool {
	return tlog.CheckRecord(l.Path, int64(e.Leaves), e.Root, int64(l.Position), tlog.RecordHash(l.Record)) == nil
}
