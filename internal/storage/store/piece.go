package store

// A piece is a nonce, and then its lines. The nonce keeps any two uploads' pieces apart, so that each can be deleted by itself.

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
)

const pieceNonceSize = 16

// NewPiece returns a piece with no line yet.
func NewPiece() []byte {
	nonce := make([]byte, pieceNonceSize)
	rand.Read(nonce)
	return nonce
}

// AppendLine adds to a piece what a line does not share with its job. r's ID is as in the file, without the job's name.
func AppendLine(piece []byte, r *Request) []byte {
	h := &r.Header
	for _, field := range [][]byte{[]byte(h.Key.ID), r.Codes} {
		piece = append(binary.AppendUvarint(piece, uint64(len(field))), field...)
	}
	return append(append(append(piece, h.InputCommitment[:]...), h.Fingerprint[:]...), r.Raw[:]...)
}

var errBadPiece = errors.New("a job's piece does not hold its lines")

// Requests returns the lines of one of the job's pieces, given its bytes. Their codes share memory with those.
func (j *Job) Requests(p Piece, data []byte) ([]Request, error) {
	short := false
	take := func(n uint64) (field []byte) {
		if short = short || n > uint64(len(data)); short {
			return make([]byte, len(Digest{}))
		}
		field, data = data[:n:n], data[n:]
		return field
	}
	sized := func() []byte {
		n, width := binary.Uvarint(data)
		take(uint64(width)) // which is huge if it is negative
		return take(n)
	}
	digest := func() Digest { return Digest(take(uint64(len(Digest{})))) }
	take(pieceNonceSize)
	requests := make([]Request, p.Count)
	for i := range requests {
		key, codes := Key{Tenant: j.Key.Tenant, ID: j.Key.ID + "/" + string(sized())}, sized()
		requests[i] = Request{
			Header: Header{Key: key, ModelName: j.ModelName, Model: j.Model, InputCommitment: digest(), Fingerprint: digest()},
			Codes:  codes, Raw: digest(), Accepted: j.Accepted, Expires: j.Expires, Class: j.Class, Due: j.Due, Line: p.First + i, Trace: j.Trace,
		}
	}
	if short || len(data) > 0 {
		return nil, errBadPiece
	}
	return requests, nil
}
