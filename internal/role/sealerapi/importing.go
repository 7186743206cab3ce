package sealerapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// A gateway passes an upload to a sealer, and what comes back to the stores, so it never holds a model. The request is
// a card and then an ONNX file. The reply is the manifest that the sealer has compiled, the name of an input that has
// categories' codes or else nothing, that file again, and the compiled model.
// So nothing is stored of an upload that is refused, and no plan or key is the uploader's. Each part but the last comes after its length.

// ImportPath is where a sealer takes an import, from a gateway only.
const ImportPath = "/sealer/import"

// These are the words of an import's query.
const (
	// Known says that the name has had the version before. Its file is read by the rules that its card names.
	Known = "known"
	// Stored says that the stores have the version's manifest. The reply's is then empty.
	Stored = "stored"
)

// RoomCall returns ErrTooLarge if a sealer can't import a file of so many bytes.
var RoomCall = rpc.Method[int64, proverapi.None]{Path: "/sealer/room", Callers: []cluster.Role{cluster.Gateway}, MaxRequest: 16}

// These refuse an import.
var (
	ErrTooLarge = &rpc.Error{Code: "too-large", Message: "that model is too large for a sealer"}
	ErrBadModel = &rpc.Error{Code: "bad-model", Message: "onnx"}
)

// Length is what comes before a part of so many bytes.
func Length(size int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(size)) }

// NextPart returns the next part of r, which must be read to its end before the rest is.
func NextPart(r io.Reader) (*io.LimitedReader, error) {
	part := &io.LimitedReader{R: r}
	return part, binary.Read(r, binary.BigEndian, &part.N)
}

// Import has a sealer compile an ONNX file, and check that the card is what comes of that. The caller must close the reply. If the
// sealer stops before the end, reading it fails.
func Import(ctx context.Context, dialer rpc.Dialer, to cluster.Peer, card []byte, onnx io.Reader, query ...string) (io.ReadCloser, error) {
	path := ImportPath + "?" + strings.Join(query, "&")
	return rpc.Post(ctx, dialer, to, path, io.MultiReader(bytes.NewReader(Length(len(card))), bytes.NewReader(card), onnx))
}
