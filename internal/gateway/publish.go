package gateway

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// publish stores a version, has the provers prove a trial batch of it, and only
// then lists it. So a version that can't be proved can't be activated.
func (g *gateway) publish(c *call) error {
	name, err := c.modelName()
	if err != nil {
		return err
	}
	http.NewResponseController(c.w).SetReadDeadline(time.Now().Add(limit.UploadTime))
	commitment, provable, err := g.storeVersion(c)
	if err != nil {
		return err
	}
	if !provable {
		if err := g.trial(c.r.Context(), commitment); err != nil {
			return err
		}
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	if err := g.stores.Publish(ctx, name, commitment); err != nil {
		return err
	}
	g.log.Info("published", "model", name, "commitment", commitment)
	return c.sendJSON(http.StatusOK, api.Version{Name: name, Commitment: commitment})
}

// storeVersion makes an upload durable. It leaves alone the files of a version
// that has been published before, and reports that it is known to be provable.
func (g *gateway) storeVersion(c *call) (commitment receipt.Digest, provable bool, err error) {
	select {
	case g.publishing <- struct{}{}:
		defer func() { <-g.publishing }()
	case <-c.r.Context().Done():
		return commitment, false, c.r.Context().Err()
	}
	manifest, onnx, err := readUpload(c.r)
	if err != nil {
		return commitment, false, err
	}
	card := manifest.Card()
	commitment = card.Commitment()

	ctx, cancel := context.WithTimeout(c.r.Context(), limit.StoreTime+time.Duration(len(onnx)>>20)*time.Second)
	defer cancel()
	if provable, err = g.catalog.Published(ctx, commitment, store.Limits{}.Allow); provable || err != nil {
		return commitment, provable, err
	}
	if err := modelfile.Put(ctx, g.stores, commitment, onnx); err != nil {
		return commitment, false, err
	}
	parts := map[string][]byte{store.ManifestFile: manifest.Bytes(), store.CardFile: card.Bytes()}
	for part, data := range parts {
		if err := g.stores.PutFile(ctx, commitment, part, data); err != nil {
			return commitment, false, err
		}
	}
	return commitment, false, nil
}

// readUpload returns a manifest and the ONNX file of the model that it is for.
func readUpload(r *http.Request) (*proof.Manifest, []byte, error) {
	form, err := r.MultipartReader()
	if err != nil {
		return nil, nil, unreadable(err)
	}
	data, err := readPart(form, store.ManifestFile, limit.MaxManifest)
	if err != nil {
		return nil, nil, err
	}
	manifest, err := proof.ParseManifest(data)
	if err != nil {
		return nil, nil, problem.New(http.StatusBadRequest, "manifest: %v", err)
	}
	onnx, err := readPart(form, store.ONNXFile, limit.MaxModel)
	if err != nil {
		return nil, nil, err
	}
	m, err := importer.Import(onnx)
	if err == nil {
		_, err = proof.NewProver(manifest, m)
	}
	if err != nil {
		return nil, nil, problem.New(http.StatusBadRequest, "onnx: %v", err)
	}
	return manifest, onnx, nil
}

func readPart(form *multipart.Reader, name string, limit int64) ([]byte, error) {
	part, err := form.NextPart()
	if err != nil || part.FormName() != name {
		return nil, problem.New(http.StatusBadRequest, "%s: must be the form's next part", name)
	}
	data, err := io.ReadAll(io.LimitReader(part, limit+1))
	if err != nil {
		return nil, unreadable(err)
	}
	if int64(len(data)) > limit {
		return nil, problem.New(http.StatusRequestEntityTooLarge, "%s: larger than %d bytes", name, limit)
	}
	return data, nil
}

// proverPatience is how long a trial goes on with no prover alive.
const proverPatience = 30 * time.Second

func (g *gateway) trial(ctx context.Context, commitment receipt.Digest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- g.network.Trial(ctx, commitment) }()
	for lastProver := time.Now(); time.Since(lastProver) < proverPatience; {
		select {
		case err := <-done:
			if errors.Is(err, scheduler.ErrTrial) {
				return problem.New(http.StatusUnprocessableEntity, "not published: %v", err)
			}
			return err
		case <-g.stopping:
			return problem.New(http.StatusServiceUnavailable, "this gateway is stopping; send it again")
		case <-time.After(time.Second):
			if g.network.Status().Provers > 0 {
				lastProver = time.Now()
			}
		}
	}
	return problem.New(http.StatusUnprocessableEntity, "not published: no prover is alive to prove its trial batch")
}
