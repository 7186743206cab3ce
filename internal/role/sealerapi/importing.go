package sealerapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// A gateway passes an upload to a sealer, and what comes back to the stores, so it never holds a model. The request is
// a card and then an ONNX file. The reply is that file again and then the compiled model, so nothing is stored of an
// upload that is refused. In each, the first part comes after its length.

// ImportPath is where a sealer takes an import, from a gateway only.
const ImportPath = "/sealer/import"

// Known is the query of an import whose version has been published before. Its file is read by the rules that its card names.
const Known = "known"

// RoomCall returns ErrTooLarge if a sealer can't import a file of so many bytes.
var RoomCall = rpc.Method[int64, proverapi.None]{Path: "/sealer/room", Callers: []cluster.Role{cluster.Gateway}, MaxRequest: 16}

// These refuse an import.
var (
	ErrTooLarge = &rpc.Error{Code: "too-large", Message: "that model is too large for a sealer"}
	ErrBadModel = &rpc.Error{Code: "bad-model", Message: "onnx"}
)

// Length is what comes before a first part of so many bytes.
func Length(size int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(size)) }

// FirstPart returns the first part of r, which must be read to its end before the rest is.
func FirstPart(r io.Reader) (*io.LimitedReader, error) {
	part := &io.LimitedReader{R: r}
	return part, binary.Read(r, binary.BigEndian, &part.N)
}

// Import has a sealer compile an ONNX file, and check that it is the card's model. The caller must close the reply. If the
// sealer stops before the end, reading it fails. known says that the card's version has been published before.
func Import(ctx context.Context, dialer rpc.Dialer, to cluster.Peer, card []byte, known bool, onnx io.Reader) (io.ReadCloser, error) {
	path := ImportPath
	if known {
		path += "?" + Known
	}
	return rpc.Post(ctx, dialer, to, path, io.MultiReader(bytes.NewReader(Length(len(card))), bytes.NewReader(card), onnx))
}
