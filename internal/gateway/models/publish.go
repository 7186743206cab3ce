package models

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// Publish stores a version, has the provers prove a trial batch of it, and only
// then lists it. So a version that can't be proved can't be activated.
func (h *Handler) Publish(c *call.Call) error {
	name, err := modelName(c)
	if err != nil {
		return err
	}
	if err := h.checkLength(c.R.ContentLength); err != nil {
		return err
	}
	http.NewResponseController(c.W).SetReadDeadline(time.Now().Add(limit.UploadTime))
	commitment, provable, err := h.storeVersion(c)
	if err != nil {
		return err
	}
	if !provable {
		if err := h.trial(c.R.Context(), commitment); err != nil {
			return err
		}
	}
	if err := c.CheckToken(); err != nil {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	if err := h.Stores.PutFile(ctx, commitment, store.NameFile(name), []byte(name)); err != nil {
		return err
	}
	if err := h.Stores.Publish(ctx, name, commitment); err != nil {
		return err
	}
	h.Log.Info("published", "model", name, "commitment", commitment)
	return c.SendJSON(http.StatusOK, api.Version{Name: name, Commitment: commitment})
}

// Room gives the refusal that an upload would get for its length, so that a publisher can ask before it compiles.
func (h *Handler) Room(c *call.Call) error {
	length, err := strconv.ParseUint(c.R.URL.Query().Get("bytes"), 10, 63)
	if err != nil {
		return problem.New(http.StatusBadRequest, "bytes: must be a whole number")
	}
	if err := h.checkLength(int64(length)); err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]bool{"fits": true})
}

// checkLength refuses, before it is read, an upload whose import could overflow the heap of a busy gateway.
// One of unknown length is refused when too much of it has been read.
func (h *Handler) checkLength(upload int64) error {
	if upload > limit.MaxModel+limit.MaxManifest {
		return problem.New(http.StatusRequestEntityTooLarge, "body: a model's file may have at most %d bytes", limit.MaxModel)
	}
	need := upload * limit.ImportedPerByte
	if need <= h.importLimit(0) || need <= h.importLimit(limit.IdleBytes-min(h.LiveBytes(), limit.RestingBytes)) {
		return nil
	}
	if need > limit.ImportBytes {
		need += limit.HeapBytes - limit.ImportBytes
	}
	return problem.New(http.StatusRequestEntityTooLarge,
		"body: that model can't be imported in this gateway's heap of %d MiB; give the gateways a GOMEMLIMIT of at least %dMiB",
		h.HeapBytes>>20, need>>20+1)
}

// storeVersion makes an upload durable. Of a version that has been published before it stores only the files that
// can't be read, as after a go-on that lost some. It reports whether the stored manifest is known to be provable.
func (h *Handler) storeVersion(c *call.Call) (commitment receipt.Digest, provable bool, err error) {
	select {
	case h.publishing <- struct{}{}:
		defer func() { <-h.publishing }()
	case <-c.R.Context().Done():
		return commitment, false, c.R.Context().Err()
	}
	most := min(limit.MaxModel, h.importLimit(0)/limit.ImportedPerByte)
	if c.R.ContentLength >= 0 {
		most = min(limit.MaxModel, c.R.ContentLength)
	}
	release, made := h.MakeRoom(c.R.Context(), most)
	defer release()
	if !made {
		return commitment, false, errNoRoom()
	}
	var brokenOff atomic.Bool
	h.yieldWith(func() {
		brokenOff.Store(true)
		http.NewResponseController(c.W).SetReadDeadline(time.Now())
	})
	defer h.yieldWith(nil)
	u, err := readUpload(c.R, most)
	if h.yieldWith(nil); brokenOff.Load() {
		return commitment, false, errNoRoom()
	}
	if err := cmp.Or(err, c.CheckToken()); err != nil {
		return commitment, false, err
	}
	card := u.manifest.Card()
	commitment = card.Commitment()

	patience := limit.StoreTime + time.Duration(len(u.manifest.Bytes())>>20)*time.Second
	ctx, cancel := context.WithTimeout(c.R.Context(), patience)
	defer cancel()
	published, err := h.Catalog.Published(ctx, commitment, store.Limits{}.Allow)
	if err != nil {
		return commitment, false, err
	}
	var lost map[string]error
	if published {
		lost = modelfile.Unreadable(c.R.Context(), h.Stores, commitment, limit.StoreTime)
	}
	has := func(name string) bool { return published && lost[name] == nil }
	if !has(store.ONNXFile) {
		if err := modelfile.Put(c.R.Context(), h.Stores, commitment, u.onnx, u.model.Encode); err != nil {
			return commitment, false, err
		}
	}
	ctx, cancel = context.WithTimeout(c.R.Context(), patience) // since those may have used up the time
	defer cancel()
	files := map[string][]byte{store.ManifestFile: u.manifest.Bytes(), store.CardFile: card.Bytes()}
	for name, data := range files {
		if has(name) {
			continue
		}
		if err := h.Stores.PutFile(ctx, commitment, name, data); err != nil {
			return commitment, false, err
		}
	}
	return commitment, has(store.ManifestFile), nil
}

func errNoRoom() error {
	return problem.New(http.StatusServiceUnavailable,
		"this gateway's tenants, its open requests or its referee hold the memory that the import needs; send it again, or to another gateway")
}

// An upload is a manifest, an ONNX file, and the model that both are of.
type upload struct {
	manifest *proof.Manifest
	onnx     []byte
	model    *model.Model
}

// readUpload is the only place where a node imports ONNX. The gateway makes the compiled model itself, so its ranges, on
// which the proofs' soundness rests, are a Builder's and not the uploader's.
func readUpload(r *http.Request, maxModel int64) (*upload, error) {
	form, err := r.MultipartReader()
	if err != nil {
		return nil, call.Unreadable(err)
	}
	data, err := readPart(form, store.ManifestFile, limit.MaxManifest)
	if err != nil {
		return nil, err
	}
	manifest, err := proof.ParseManifest(data)
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "manifest: %v", err)
	}
	onnx, err := readPart(form, store.ONNXFile, maxModel)
	if err != nil {
		return nil, err
	}
	m, err := importer.Import(onnx)
	if err == nil && !m.Matches(manifest.Card()) {
		err = errors.New("the model is not the one that the manifest was compiled from; compile it with the gateways' release")
	}
	if err != nil {
		return nil, problem.New(http.StatusBadRequest, "onnx: %v", err)
	}
	return &upload{manifest, onnx, m}, nil
}

func readPart(form *multipart.Reader, name string, limit int64) ([]byte, error) {
	part, err := form.NextPart()
	if err != nil || part.FormName() != name {
		return nil, problem.New(http.StatusBadRequest, "%s: must be the form's next part", name)
	}
	data, err := io.ReadAll(io.LimitReader(part, limit+1))
	if err != nil {
		return nil, call.Unreadable(err)
	}
	if int64(len(data)) > limit {
		return nil, problem.New(http.StatusRequestEntityTooLarge, "%s: larger than %d bytes", name, limit)
	}
	return data, nil
}

// proverPatience is how long a trial goes on with no prover alive.
const proverPatience = 30 * time.Second

func (h *Handler) trial(ctx context.Context, commitment receipt.Digest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- h.Provers.Trial(ctx, commitment) }()
	for lastProver := time.Now(); time.Since(lastProver) < proverPatience; {
		select {
		case err := <-done:
			if errors.Is(err, scheduler.ErrTrial) {
				return problem.New(http.StatusUnprocessableEntity, "not published: %v", err)
			}
			return err
		case <-h.Stopping:
			return problem.New(http.StatusServiceUnavailable, "this gateway is stopping; send it again")
		case <-time.After(time.Second):
			if h.Provers.Status().Provers > 0 {
				lastProver = time.Now()
			}
		}
	}
	return problem.New(http.StatusUnprocessableEntity, "not published: no prover is alive to prove its trial batch")
}
