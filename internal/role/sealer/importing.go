package sealer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/scratch"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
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

// importModel is the only place where a node imports ONNX, or compiles it. A trusted node makes the compiled model and the manifest.
// So the ranges on which the proofs' soundness rests are a Builder's, and no prover is judged by an uploader's plan or key.
func (n *node) importModel(w http.ResponseWriter, r *http.Request) {
	if rpc.Caller(r).Role != cluster.Gateway {
		rpc.Refuse(w, rpc.ErrForbidden)
		return
	}
	r.Body = impatient{r.Body, http.NewResponseController(w)}
	upload, release, err := n.newUpload(r.Context())
	if err != nil {
		return
	}
	defer release()
	defer upload.Close()
	card, err := n.receive(r.Body, upload)
	if err != nil {
		refuseImport(w, err)
		return
	}
	if n.importing.Acquire(r.Context(), 1) != nil { // only now, so that a slow upload holds up no other
		return
	}
	defer n.importing.Release(1)
	n.spending.beginImport()
	defer n.spending.endImport()
	shelf := model.NewShelf(n.heldBytes())
	defer shelf.Close()
	codes, _, _ := importer.FirstCode(io.NewSectionReader(upload, 0, upload.Size()), importer.Options{Room: n.importRoom(upload)})
	m, manifest, err := n.compile(r, card, upload, shelf)
	if err != nil {
		refuseImport(w, err)
		return
	}
	// If this write fails, so does the rest.
	w.Write(slices.Concat(sealerapi.Length(len(manifest)), manifest, sealerapi.Length(len(codes)), []byte(codes), sealerapi.Length(int(upload.Size()))))
	_, err = io.CopyBuffer(struct{ io.Writer }{w}, io.NewSectionReader(upload, 0, upload.Size()), make([]byte, 1<<20))
	if upload.Close(); err != nil || m.Encode(w) != nil {
		panic(http.ErrAbortHandler) // so that the reply does not look whole
	}
}

func refuseImport(w http.ResponseWriter, err error) {
	if errors.Is(err, scratch.ErrDisk) {
		err = fmt.Errorf("%w: %v", sealerapi.ErrTooLarge, err)
	}
	rpc.Refuse(w, err)
}

// newUpload lets one upload at a time use memory. The others go to the disk, or wait if there is none.
func (n *node) newUpload(ctx context.Context) (_ *scratch.File, release func(), _ error) {
	if !n.holding.TryAcquire(1) {
		if scratch.Free() > 0 {
			return scratch.New(0), func() {}, nil
		} else if err := n.holding.Acquire(ctx, 1); err != nil {
			return nil, nil, err
		}
	}
	return scratch.New(int64(n.heldBytes())), func() { n.holding.Release(1) }, nil
}

// uploadPause is the longest that a gateway may send nothing of an upload.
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

// receive copies the ONNX file to upload.
func (n *node) receive(body io.Reader, upload *scratch.File) (*receipt.Card, error) {
	first, err := sealerapi.NextPart(body)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(first)
	if err != nil {
		return nil, err
	}
	most := n.mostBytes()
	if size, err := io.Copy(upload, io.LimitReader(body, most+1)); err != nil {
		return nil, err
	} else if size > most {
		return nil, noDisk(size)
	}
	return receipt.ParseCard(data)
}

func (n *node) importRoom(upload *scratch.File) int {
	return int(n.heapBytes/2) - min(int(upload.Size()), n.heldBytes())
}

func (n *node) compile(r *http.Request, card *receipt.Card, upload *scratch.File, shelf *model.Shelf) (_ *model.Model, manifest []byte, err error) {
	defer model.CatchDisk(&err)
	size, query := int(upload.Size()), r.URL.Query()
	m, err := importer.ImportFile(io.NewSectionReader(upload, 0, upload.Size()), importer.Options{
		Room: n.importRoom(upload), Shelf: shelf,
		Earlier: query.Has(sealerapi.Known) && card.Importer == importer.Version,
	})
	if err == nil && query.Has(sealerapi.Stored) && !m.Matches(card) {
		err = model.ErrOtherModel
	} else if err == nil && !query.Has(sealerapi.Stored) {
		var own *proof.Manifest
		if own, err = proof.Recompile(givingWay(r.Context(), &n.seals), m, card, n.heapBytes); err == nil {
			manifest = own.Bytes()
		}
	}
	tooLarge := func(enough int, or string) error {
		return fmt.Errorf("%w, whose heap has %d MiB; give the sealers more%s. A GOMEMLIMIT of %dMiB is enough", sealerapi.ErrTooLarge, n.heapBytes>>20, or, enough>>20+1)
	}
	switch key, keyIsLarge := errors.AsType[proof.KeyTooLarge](err); {
	case err == nil, errors.Is(err, scratch.ErrDisk):
	case errors.Is(err, importer.ErrNoRoom):
		err = tooLarge(2*(size+importer.MostKept(size)), "")
	case keyIsLarge:
		err = tooLarge(int(key), ", or cut the model into more slices")
	case errors.Is(err, model.ErrOtherModel), errors.Is(err, proof.ErrOtherCard):
		err = fmt.Errorf("%w: %v; compile it with the sealers' release", sealerapi.ErrBadModel, err)
	default:
		err = fmt.Errorf("%w: %v", sealerapi.ErrBadModel, err)
	}
	return m, manifest, err
}
