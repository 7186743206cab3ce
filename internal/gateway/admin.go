package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func (g *gateway) getStatus(c *call) error {
	status, err := g.statusWithModels(c.r.Context())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, status)
}

func (g *gateway) statusWithModels(ctx context.Context) (api.Status, error) {
	status, err := g.status(ctx)
	if err != nil {
		return status, err
	}
	catalog := g.catalog.cached()
	// The status must come even when the stores don't answer.
	if status.Ready {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if fresh, err := g.catalog.fresh(ctx); err == nil {
			catalog = fresh
		}
	}
	status.Models = listModels(catalog)
	return status, nil
}

func (g *gateway) status(ctx context.Context) (api.Status, error) {
	health, err := g.health.fresh(ctx)
	if err != nil {
		return api.Status{}, err
	}
	network := g.network.Status()
	s := api.Status{Gateway: g.name, Redundant: health.Redundant, Scheduler: network.Scheduler, Provers: network.Provers}
	s.Ready = health.Ready && s.Scheduler != "" && s.Provers > 0
	for _, h := range health.Stores {
		s.Stores = append(s.Stores, api.Store{
			Name: h.Name, Phase: h.Phase, Quorum: h.Quorum, CaughtUp: h.CaughtUp, Full: h.Full, Segments: h.Segments, Detail: h.Detail,
		})
	}
	return s, nil
}

// modelName is the name in the path. Names follow the rule for IDs.
func (c *call) modelName() (string, error) {
	name := c.r.PathValue("name")
	if receipt.CheckID(name) != nil {
		return "", problemf(http.StatusBadRequest, "name: must be 1 to 128 characters of A-Z a-z 0-9 . _ : -, the first a letter or digit")
	}
	return name, nil
}

func (g *gateway) activate(c *call) error {
	name, err := c.modelName()
	if err != nil {
		return err
	}
	var v api.Version
	err = c.withBody(func(body []byte) error {
		if err := json.Unmarshal(body, &v); err != nil {
			return problemf(http.StatusBadRequest, "body: %v", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	if err := g.stores.ActivateOnce(ctx, name, v.Commitment, cmp.Or(v.Nonce, rand.Text())); errors.Is(err, store.ErrNotFound) {
		return problemf(http.StatusNotFound, "%v is not a published version of %q", v.Commitment, name)
	} else if err != nil {
		return err
	}
	g.log.Info("activated", "model", name, "commitment", v.Commitment)
	return c.sendJSON(http.StatusOK, api.Version{Name: name, Commitment: v.Commitment})
}

// publish stores a version, has the provers prove a trial batch of it, and only
// then lists it. So a version that can't be proved can't be activated.
func (g *gateway) publish(c *call) error {
	name, err := c.modelName()
	if err != nil {
		return err
	}
	http.NewResponseController(c.w).SetReadDeadline(time.Now().Add(uploadTime))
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

	ctx, cancel := context.WithTimeout(c.r.Context(), storeTime+time.Duration(len(onnx)>>20)*time.Second)
	defer cancel()
	if provable, err = g.published(ctx, commitment); provable || err != nil {
		return commitment, provable, err
	}
	for part, data := range map[string][]byte{scheduler.PartONNX: onnx, scheduler.PartManifest: manifest.Bytes(), partCard: card.Bytes()} {
		if err := g.stores.PutPart(ctx, commitment, part, data); err != nil {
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
	data, err := readPart(form, scheduler.PartManifest, maxManifest)
	if err != nil {
		return nil, nil, err
	}
	manifest, err := proof.ParseManifest(data)
	if err != nil {
		return nil, nil, problemf(http.StatusBadRequest, "manifest: %v", err)
	}
	onnx, err := readPart(form, scheduler.PartONNX, maxModel)
	if err != nil {
		return nil, nil, err
	}
	m, err := model.Import(onnx)
	if err == nil {
		_, err = proof.NewProver(manifest, m)
	}
	if err != nil {
		return nil, nil, problemf(http.StatusBadRequest, "onnx: %v", err)
	}
	return manifest, onnx, nil
}

func readPart(form *multipart.Reader, name string, limit int64) ([]byte, error) {
	part, err := form.NextPart()
	if err != nil || part.FormName() != name {
		return nil, problemf(http.StatusBadRequest, "%s: must be the form's next part", name)
	}
	data, err := io.ReadAll(io.LimitReader(part, limit+1))
	if err != nil {
		return nil, unreadable(err)
	}
	if int64(len(data)) > limit {
		return nil, problemf(http.StatusRequestEntityTooLarge, "%s: larger than %d bytes", name, limit)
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
				return problemf(http.StatusUnprocessableEntity, "not published: %v", err)
			}
			return err
		case <-g.stopping:
			return problemf(http.StatusServiceUnavailable, "this gateway is stopping; send it again")
		case <-time.After(time.Second):
			if g.network.Status().Provers > 0 {
				lastProver = time.Now()
			}
		}
	}
	return problemf(http.StatusUnprocessableEntity, "not published: no prover is alive to prove its trial batch")
}
