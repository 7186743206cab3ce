package logproof

// This file is the leaves in which the operator says what it has done (log.md, section "Formats").

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

const (
	erasurePrefix = "sliceproof erasure v1\n"
	expiryPrefix  = "sliceproof expiry v1\n"
	switchPrefix  = "sliceproof switch v1\n"
	lossPrefix    = "sliceproof loss v1\n"
	piecePrefix   = "sliceproof lost piece v1\n"
)

// A Notice is an Erasure, an Expiry, a Switch, a Loss or a LostPiece.
type Notice interface {
	// Record is the notice's leaf.
	Record(Nonce) []byte
}

// An Erasure says that a tenant's outcomes will be unreadable.
type Erasure struct{ Tenant string }

// An Expiry says that the outcomes of all segments up to one are deleted, and their IDs free, since they are older than Retention.
type Expiry struct {
	Segment   uint64
	Retention time.Duration
}

// A Switch says that a version has become active under a name, for some tenants or else for all. Since orders a name's switches.
type Switch struct {
	Since   int64
	Model   receipt.Digest
	Name    string
	Tenants []string
}

// A Loss says that the segments from First to Last have no copy left. FreesIDs says that the IDs which they decided may be used again.
type Loss struct {
	First, Last uint64
	FreesIDs    bool
}

// A LostPiece says that the inputs of some lines of a tenant's job have no copy left, so that those lines will get no outcomes.
type LostPiece struct {
	Hash   receipt.Digest
	Tenant string
}

func (l Loss) Record(nonce Nonce) []byte {
	record, _ := binary.Append(slices.Concat([]byte(lossPrefix), nonce[:]), binary.LittleEndian, l) // its size is fixed
	return record
}

func (p LostPiece) Record(nonce Nonce) []byte {
	return slices.Concat([]byte(piecePrefix), nonce[:], p.Hash[:], []byte(p.Tenant))
}

func (e Erasure) Record(nonce Nonce) []byte {
	return slices.Concat([]byte(erasurePrefix), nonce[:], []byte(e.Tenant))
}

func (e Expiry) Record(nonce Nonce) []byte {
	record, _ := binary.Append(slices.Concat([]byte(expiryPrefix), nonce[:]), binary.LittleEndian, e) // its size is fixed
	return record
}

func (s Switch) Record(nonce Nonce) []byte {
	record := binary.LittleEndian.AppendUint64(slices.Concat([]byte(switchPrefix), nonce[:]), uint64(s.Since))
	return appendTexts(appendTexts(append(record, s.Model[:]...), s.Name), s.Tenants...)
}

// ParseNotice inverts a Notice's Record. It returns nil for any other leaf.
func ParseNotice(record []byte) Notice {
	kind, fields, _ := bytes.Cut(record, []byte("\n"))
	if len(fields) <= len(Nonce{}) {
		return nil
	}
	switch fields = fields[len(Nonce{}):]; string(kind) + "\n" {
	case erasurePrefix:
		return Erasure{string(fields)}
	case expiryPrefix:
		var e Expiry
		if n, _ := binary.Decode(fields, binary.LittleEndian, &e); n == len(fields) {
			return e
		}
	case lossPrefix:
		var l Loss
		if n, _ := binary.Decode(fields, binary.LittleEndian, &l); n == len(fields) {
			return l
		}
	case piecePrefix:
		if size := len(receipt.Digest{}); len(fields) > size {
			return LostPiece{receipt.Digest(fields), string(fields[size:])}
		}
	case switchPrefix:
		if texts := parseTexts(fields[min(40, len(fields)):]); texts != nil {
			return Switch{int64(binary.LittleEndian.Uint64(fields)), receipt.Digest(fields[8:]), texts[0], texts[1:]}
		}
	}
	return nil
}
