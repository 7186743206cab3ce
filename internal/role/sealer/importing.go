package sealer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/scratch"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/receipt"
)

// An import may keep half of the heap. The rest is for the referee's model, and for what the import soon drops.
//
// heldBytes is how much of an upload stays in memory, and how much of a model's constants. The rest of each goes to the disk.
func (n *node) heldBytes() int { return int(min(n.heapBytes/8, model.HeldBytes)) }

// diskPerByte allows for the upload and the constants. A weight of one byte is kept in two.
const diskPerByte = 3

// mostBytes is the largest file for which the sealer has the disk now.
func (n *node) mostBytes() int64 { return (scratch.Free() + 2*int64(n.heldBytes())) / diskPerByte }

func noDisk(fileBytes int64) error {
	return fmt.Errorf("%w, which needs %d MiB free in the folder that TMPDIR names", sealerapi.ErrTooLarge, diskPerByte*fileBytes>>20+1)
}

func (n *node) room(_ context.Context, _ pki.Identity, fileBytes *int64) (*proverapi.None, error) {
	if *fileBytes > n.mostBytes() {
		return nil, noDisk(*fileBytes)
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
	upload, shelf := scratch.New(int64(n.heldBytes())), model.NewShelf(n.heldBytes())
	defer upload.Close()
	defer shelf.Close()
	m, err := n.readModel(r, upload, shelf)
	if errors.Is(err, scratch.ErrDisk) {
		err = fmt.Errorf("%w: %v", sealerapi.ErrTooLarge, err)
	}
	if err != nil {
		rpc.Refuse(w, err)
		return
	}
	w.Write(sealerapi.Length(int(upload.Size()))) // if this fails, so does the rest
	_, err = io.CopyBuffer(struct{ io.Writer }{w}, io.NewSectionReader(upload, 0, upload.Size()), make([]byte, 1<<20))
	if upload.Close(); err != nil || m.Encode(w) != nil {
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

// readModel copies the ONNX file to upload, and imports it from there.
func (n *node) readModel(r *http.Request, upload *scratch.File, shelf *model.Shelf) (_ *model.Model, err error) {
	defer model.CatchDisk(&err)
	first, err := sealerapi.FirstPart(r.Body)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(first)
	if err != nil {
		return nil, err
	}
	card, err := receipt.ParseCard(data)
	if err != nil {
		return nil, err
	}
	most := n.mostBytes()
	size, err := io.Copy(upload, io.LimitReader(r.Body, most+1))
	if err != nil {
		return nil, err
	} else if size > most {
		return nil, noDisk(size)
	}
	m, err := importer.ImportFile(io.NewSectionReader(upload, 0, size), importer.Options{
		Room: int(n.heapBytes/2) - min(int(size), n.heldBytes()), Shelf: shelf,
		Earlier: r.URL.Query().Has(sealerapi.Known) && card.Importer == importer.Version,
	})
	switch {
	case errors.Is(err, importer.ErrNoRoom):
		enough := 2 * (int(size) + importer.MostKept(int(size)))
		return nil, fmt.Errorf("%w, whose heap has %d MiB; give the sealers more. A GOMEMLIMIT of %dMiB is enough", sealerapi.ErrTooLarge, n.heapBytes>>20, enough>>20+1)
	case errors.Is(err, scratch.ErrDisk):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %v", sealerapi.ErrBadModel, err)
	case !m.Matches(card):
		return nil, fmt.Errorf("%w: %v; compile it with the sealers' release", sealerapi.ErrBadModel, model.ErrOtherModel)
	}
	return m, nil
}
