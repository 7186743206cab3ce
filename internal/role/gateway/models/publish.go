package models

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// Publish stores a version, has the provers prove a trial batch of it, and only
// then lists it. So a version that can't be proved can't be activated.
func (h *Handler) Publish(c *call.Call) error {
	name, err := modelName(c)
	if err != nil {
		return err
	}
	tenants, err := h.askedTenants(c)
	if err != nil {
		return err
	}
	sealer, err := h.sealerFor(c.R.Context(), c.R.ContentLength)
	if err != nil {
		return err
	}
	seen, err := h.begin(c, name)
	if err == nil && tenants != nil && grant.Loosens(seen.tokens, grant.MakePrivate(seen.tokens, name, tenants)) {
		err = c.NeedRevision(seen.state)
	}
	if err != nil {
		return err
	}
	stored, err := h.storeVersion(c, sealer, name, seen)
	if err != nil {
		return err
	}
	commitment := stored.commitment
	if !stored.provable {
		if err := h.trial(c.R.Context(), commitment); err != nil {
			return err
		}
	}
	if err := c.CheckToken(); err != nil {
		return err
	}
	if tenants != nil {
		if err := h.makePrivate(c.Context(), seen.tokens, name, tenants); err != nil {
			return err
		}
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	if err := h.Stores.PutFile(ctx, commitment, store.NameFile(name), []byte(name)); err != nil {
		return err
	}
	if err := h.Stores.Publish(ctx, name, commitment); err != nil {
		return err
	}
	if err := h.revive(ctx, name, commitment, seen.catalog.Lives[commitment]); err != nil {
		return err
	}
	h.Log.Info("published", "model", name, "commitment", commitment)
	return c.SendJSON(http.StatusOK, api.Version{Name: name, Commitment: commitment})
}

// Room gives the refusal that an upload would get for its length, so that a publisher can ask before it compiles.
func (h *Handler) Room(c *call.Call) error {
	length, err := strconv.ParseUint(c.R.URL.Query().Get("bytes"), 10, 63)
	if err != nil {
		return problem.New(problem.Invalid, "bytes: must be a whole number")
	}
	if _, err := h.sealerFor(c.R.Context(), int64(length)); err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]bool{"fits": true})
}

type storedVersion struct {
	commitment receipt.Digest
	provable   bool // whether its stored manifest is known to be
}

// storeVersion makes an upload durable. Of a version that has been published before it stores only the files that
// can't be read, as after a go-on that lost some.
func (h *Handler) storeVersion(c *call.Call, sealer cluster.Peer, name string, seen start) (v storedVersion, _ error) {
	own, _ := h.uploading.LoadOrStore(c.Tenant, semaphore.NewWeighted(1))
	if err := own.(*semaphore.Weighted).Acquire(c.R.Context(), 1); err != nil {
		return v, err
	}
	defer own.(*semaphore.Weighted).Release(1)
	u, err := h.importUpload(c, sealer, name, seen.catalog)
	if err != nil {
		return v, err
	}
	defer u.reply.Close()
	if err := h.storing.Acquire(c.R.Context(), 1); err != nil {
		return v, err
	}
	defer h.storing.Release(1)
	manifest, err := u.next()
	if err != nil {
		return v, err
	}
	codes, err := u.next()
	if err := cmp.Or(err, c.CheckToken()); err != nil {
		return v, err
	}
	commitment := u.card.Commitment()
	if seen.catalog.Lives[commitment].IsRetired(name) {
		if err := c.NeedRevision(seen.state); err != nil {
			return v, err
		}
	}

	patience := limit.StoreTime + time.Duration(len(manifest)>>20)*time.Second
	ctx, cancel := context.WithTimeout(c.R.Context(), patience)
	defer cancel()
	fresh, err := h.Catalog.Fresh(ctx)
	if err != nil {
		return v, err
	}
	life := fresh.Lives[commitment]
	if life.Floor != seen.catalog.Lives[commitment].Floor {
		return v, errOvertaken
	}
	published := isPublished(fresh, commitment)
	var lost map[string]error
	if published {
		lost = modelfile.Unreadable(c.R.Context(), h.Stores, commitment, limit.StoreTime)
	}
	has := func(name string) bool { return published && lost[name] == nil }
	if u.stored && !has(store.ManifestFile) {
		return v, problem.New(problem.Unavailable, "the version's stored manifest could not be read; send it again")
	}
	if !has(store.ONNXFile) {
		if err := u.putModel(c.R.Context(), h.Stores); err != nil {
			return v, err
		}
	}
	ctx, cancel = context.WithTimeout(c.R.Context(), patience) // since those may have used up the time
	defer cancel()
	if len(codes) > 0 {
		if err := modelfile.NoteCodes(ctx, h.Stores, commitment); err != nil {
			return v, err
		}
	}
	files := map[string][]byte{store.ManifestFile: manifest, store.CardFile: u.card.Bytes()}
	for name, data := range files {
		if has(name) {
			continue
		}
		if err := h.Stores.PutFile(ctx, commitment, name, data); err != nil {
			return v, err
		}
	}
	return storedVersion{commitment, has(store.ManifestFile)}, nil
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
			if errors.Is(err, remote.ErrTrial) {
				return problem.New(problem.Unprovable, "not published: %v", err)
			}
			return err
		case <-h.Stopping:
			return problem.New(problem.Unavailable, "this gateway is stopping; send it again")
		case <-time.After(time.Second):
			if h.Provers.Status().Provers > 0 {
				lastProver = time.Now()
			}
		}
	}
	return problem.New(problem.Unprovable, "not published: no prover is alive to prove its trial batch")
}
