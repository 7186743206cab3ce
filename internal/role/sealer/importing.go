package sealer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/receipt"
)

// An import may keep half of the heap, its file included. The rest is for the referee's model, and for what the import
// soon drops. A quantized model takes about as much again as its file. One in floats takes more, which only its import shows.
const heapPerByte = 5

func (n *node) room(_ context.Context, _ pki.Identity, fileBytes *int64) (*proverapi.None, error) {
	if *fileBytes > n.heapBytes/heapPerByte {
		return nil, fmt.Errorf("%w of %d MiB; give the sealers a GOMEMLIMIT of at least %dMiB", sealerapi.ErrTooLarge, n.heapBytes>>20, *fileBytes*heapPerByte>>20+1)
	}
	return &proverapi.None{}, nil
}

// importModel is the only place where a node imports ONNX. A trusted node makes the compiled model, so its ranges, on
// which the proofs' soundness rests, are a Builder's and not the uploader's.
func (n *node) importModel(w http.ResponseWriter, r *http.Request) {
	if rpc.Caller(r).Role != cluster.Gateway {
		rpc.Refuse(w, rpc.ErrForbidden)
		return
	}
	if n.importing.Acquire(r.Context(), 1) != nil {
		return
	}
	defer n.importing.Release(1)
	r.Body = impatient{r.Body, http.NewResponseController(w)}
	onnx, m, err := n.readModel(r)
	if err != nil {
		rpc.Refuse(w, err)
		return
	}
	w.Write(sealerapi.Length(len(onnx))) // if this fails, so does the rest
	if w.Write(onnx); m.Encode(w) != nil {
		panic(http.ErrAbortHandler) // so that the reply does not look whole
	}
}

// uploadPause is the longest that an upload may send nothing, since every other import waits for it.
const uploadPause = 30 * time.Second

// An impatient body fails after such a pause.
type impatient struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b impatient) Read(p []byte) (int, error) {
	b.control.SetReadDeadline(time.Now().Add(uploadPause))
	return b.ReadCloser.Read(p)
}

func (n *node) readModel(r *http.Request) ([]byte, *model.Model, error) {
	first, err := sealerapi.FirstPart(r.Body)
	if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(first)
	if err != nil {
		return nil, nil, err
	}
	card, err := receipt.ParseCard(data)
	if err != nil {
		return nil, nil, err
	}
	onnx, err := io.ReadAll(io.LimitReader(r.Body, n.heapBytes/heapPerByte+1))
	if err == nil {
		_, err = n.room(r.Context(), rpc.Caller(r), new(int64(len(onnx))))
	}
	if err != nil {
		return nil, nil, err
	}
	read := importer.ImportWithin
	if r.URL.Query().Has(sealerapi.Known) && card.Importer == importer.Version {
		read = importer.ImportEarlier
	}
	m, err := read(onnx, int(n.heapBytes/2)-len(onnx))
	if errors.Is(err, importer.ErrNoRoom) {
		enough := 2 * (len(onnx) + importer.MostKept(len(onnx)))
		return nil, nil, fmt.Errorf("%w of %d MiB; give the sealers a GOMEMLIMIT of %dMiB", sealerapi.ErrTooLarge, n.heapBytes>>20, enough>>20+1)
	}
	if err == nil && !m.Matches(card) {
		err = errors.New("the model is not the one that the manifest was compiled from; compile it with the sealers' release")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %v", sealerapi.ErrBadModel, err)
	}
	return onnx, m, nil
}
