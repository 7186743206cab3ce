// Package models answers the calls that list, publish and activate models.
//
// It promises that a version is listed only after a batch of it has been proved, and that a tenant sees only the
// models that it may use. It may import call, catalog and vault, but no other handlers.
package models

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// Provers are what publishing needs of the scheduler.
type Provers interface {
	// Trial returns once a batch of the stored model has been proved and verified.
	Trial(ctx context.Context, model store.Digest) error
	// WhyNoRoom says why they could not hold the versions that would be active after a switch, or returns "".
	WhyNoRoom(ctx context.Context, before, after []store.Digest) string
	Status() remote.Status
}

// Config is what a Handler needs.
type Config struct {
	Stores  *vault.Vault
	Catalog *catalog.Catalog
	Provers Provers
	Lease   *lease.Holder
	Log     *slog.Logger
	Dialer  rpc.Dialer // for the sealers
	// Deadline bounds a name's target latency.
	Deadline time.Duration
	// Stopping is closed to end every trial.
	Stopping <-chan struct{}
}

// A Handler answers the calls about models.
type Handler struct {
	Config
	// uploading has a semaphore for each holder of a token that has published. Each sends one upload at a time, so a slow one holds up only its sender.
	uploading sync.Map
	// storing is held while a manifest is in memory.
	storing *semaphore.Weighted
}

// New returns a Handler that is publishing nothing.
func New(config Config) *Handler { return &Handler{Config: config, storing: semaphore.NewWeighted(1)} }

// List sends the models that the caller may use, and its limits if it has any.
func (h *Handler) List(c *call.Call) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	fresh, err := h.Catalog.Fresh(ctx)
	if err != nil {
		return err
	}
	if c.Role() == api.Tenant {
		fresh = catalog.AsSeenBy(fresh, c.Tenant)
	}
	limits := h.Lease.Tokens.Limits(c.Tenant)
	models := slices.DeleteFunc(catalog.List(fresh), func(m api.Model) bool { return !limits.Allow(m.Name) })
	for i := range models {
		if c.Role() != api.Tenant {
			models[i].Tenants = h.Lease.Tokens.PrivateTo(models[i].Name)
		}
	}
	answer := map[string]any{"models": models}
	if limits.Serial > 0 {
		answer["limits"] = limits.Limits
	}
	return c.SendJSON(http.StatusOK, answer)
}

// Card sends the card of a published version.
func (h *Handler) Card(c *call.Call) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	commitment, err := h.askedVersion(ctx, c)
	if err != nil {
		return err
	}
	card, err := h.Catalog.Card(ctx, commitment)
	if err != nil {
		return err
	}
	return c.Send(http.StatusOK, "application/json", card.Bytes())
}

// Codes says whether a published version takes a categorical column's codes.
func (h *Handler) Codes(c *call.Call) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	commitment, err := h.askedVersion(ctx, c)
	if err != nil {
		return err
	}
	taken, err := modelfile.TakesCodes(ctx, h.Stores, commitment)
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, api.Codes{Commitment: commitment, Taken: taken})
}

// askedVersion returns the version in the call's path, if the caller may know of it.
func (h *Handler) askedVersion(ctx context.Context, c *call.Call) (receipt.Digest, error) {
	errNoVersion := problem.New(problem.NotFound, "no published version that you may use has that commitment")
	commitment, err := receipt.ParseDigest(c.R.PathValue("commitment"))
	if err != nil {
		return commitment, errNoVersion
	}
	allowed, err := h.mayRead(ctx, commitment, h.Lease.Tokens.Limits(c.Tenant))
	if err == nil && !allowed {
		allowed, err = h.hasUsed(ctx, c, commitment)
	}
	if err == nil && !allowed {
		err = errNoVersion
	}
	return commitment, err
}

// hasUsed reports whether the query names one of the caller's requests or jobs that has a version. Its receipts hold the card anyway.
func (h *Handler) hasUsed(ctx context.Context, c *call.Call, version receipt.Digest) (bool, error) {
	if id, _ := c.Query().Text("request"); receipt.CheckID(id) == nil {
		status, err := h.Stores.Read(ctx, store.Key{Tenant: c.Tenant, ID: id})
		return status.Known() && status.Header.Model == version, err
	}
	if name, _ := c.Query().Text("job"); receipt.CheckID(name) == nil {
		if job, err := h.Stores.Job(ctx, store.Key{Tenant: c.Tenant, ID: name}); !errors.Is(err, store.ErrNotFound) {
			return err == nil && job.Model == version, err
		}
	}
	return false, nil
}

// mayRead reports whether a version is published under a name that a tenant may use. With no quorum there is no
// catalog, and clients still need the cards of finished results. A tenant that may use any model is then given any card.
func (h *Handler) mayRead(ctx context.Context, commitment receipt.Digest, limits tokens.Limits) (bool, error) {
	asking, cancel := context.WithTimeout(ctx, limit.StoreTime/4)
	defer cancel()
	published, err := h.Catalog.Published(asking, commitment, limits.Allow)
	names, all := limits.Named()
	if err == nil || all {
		return published || err != nil, nil
	}
	// The catalog may only be slow, so it is asked again beside the files. Only it can say no.
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	var named atomic.Bool
	for _, name := range names {
		go func() {
			if _, err := h.Stores.File(ctx, commitment, store.NameFile(name)); err == nil {
				named.Store(true)
				cancel()
			}
		}()
	}
	if published, err = h.Catalog.Published(ctx, commitment, limits.Allow); err != nil && named.Load() {
		return true, nil
	}
	return published, err
}

var errBadName = problem.New(problem.Invalid, "name: must be "+receipt.IDRule)

// modelName is the name in the path. Names follow the rule for IDs.
func modelName(c *call.Call) (string, error) {
	name := c.R.PathValue("name")
	if receipt.CheckID(name) != nil {
		return "", errBadName
	}
	return name, nil
}

// Activate makes a published version the one that new requests get.
func (h *Handler) Activate(c *call.Call) error {
	name, err := modelName(c)
	if err != nil {
		return err
	}
	var v api.Version
	if err := c.ReadJSON(&v); err != nil {
		return err
	}
	to, err := h.switchFor(c, name, v)
	if err != nil {
		return err
	}
	if err := cmp.Or(h.checkRoom(c, to), c.CheckToken()); err != nil {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	// Without a card the version is not published, or has lost its files. The stores tell which.
	if card, err := h.Catalog.Card(ctx, v.Commitment); err == nil && card.Provable() != nil {
		return problem.New(problem.Unprovable, "not activated: %v", card.Provable())
	} else if errors.Is(err, store.ErrUnavailable) {
		return err
	}
	if to.Target, err = h.target(ctx, name, v); err != nil {
		return err
	}
	switch err := h.Stores.Activate(ctx, to); {
	case errors.Is(err, store.ErrNotFound):
		return problem.New(problem.NotFound, "%v is not a published version of %q, or has been retired", v.Commitment, name)
	case errors.Is(err, store.ErrSwitched):
		return problem.New(problem.Conflict, "after: the last switch of %q is not %d; GET /v1/models has its number", name, to.After)
	case err != nil:
		return err
	}
	h.Log.Info("activated", "model", name, "commitment", v.Commitment)
	return c.SendJSON(http.StatusOK, api.Version{Name: name, Commitment: v.Commitment})
}

// switchFor returns the switch that a body asks for, but for its target. Only the caller knows which switch it has seen last:
// the call may have been held up on its way here.
func (h *Handler) switchFor(c *call.Call, name string, v api.Version) (to store.Switch, err error) {
	if v.Name = cmp.Or(v.Name, name); v.Name != name {
		return to, problem.New(problem.Invalid, "name: must be that in the path, or be left out")
	}
	if v.Tenants != nil {
		if v.Tenants, err = h.checkTenants(v.Tenants); err != nil {
			return to, err
		}
	}
	if v.After == nil {
		ctx, cancel := c.StoreContext()
		defer cancel()
		fresh, err := h.Catalog.Fresh(ctx)
		if err != nil {
			return to, err
		}
		last := fresh.Active.Last(name)
		refusal := problem.New(problem.Invalid, "after: missing; a switch must give the number of the one that it follows, which is now %d", last)
		refusal.After = &last
		return to, refusal
	}
	// A call is a repeat only if it asks for all the same, so two switches that share a nonce are both made.
	nonce := cmp.Or(v.Nonce, rand.Text())
	v.Name, v.Nonce = "", ""
	asked, err := json.Marshal(v)
	return store.Switch{Name: name, Model: v.Commitment, Tenants: v.Tenants, After: *v.After, Nonce: fmt.Sprintf("%s %x", nonce, sha256.Sum256(asked))}, err
}

// checkRoom refuses a switch after which the provers could not load and hold all the active versions.
func (h *Handler) checkRoom(c *call.Call, to store.Switch) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	fresh, err := h.Catalog.Fresh(ctx)
	if err != nil || !slices.Contains(fresh.Published[to.Name], to.Model) || fresh.Lives[to.Model].IsRetired(to.Name) {
		return err // the stores will refuse the switch, and no prover may be sent for weights that are not there
	}
	after := store.Active{}
	maps.Copy(after, fresh.Active)
	after.Apply(to, math.MaxInt64)
	// A switch that follows an earlier one than the last is a repeat or a conflict, and the stores tell which.
	if to.After < fresh.Active.Last(to.Name) || keepsVersions(fresh.Active, after) && keepsVersions(after, fresh.Active) {
		return nil
	}
	soon, cancel := context.WithTimeout(ctx, limit.StoreTime/4) // since a switch must not need a bucket that is down
	defer cancel()
	if complete, err := h.Stores.HasFiles(soon, to.Model, fresh.Lives[to.Model]); err == nil && !complete {
		return problem.New(problem.Unprovable, "not activated: the version has lost files, so publish the same file again")
	}
	if why := h.Provers.WhyNoRoom(c.Context(), fresh.Active.Models(), after.Models()); why != "" {
		return problem.New(problem.Unprovable, "not activated: %s", why)
	}
	return nil
}

// keepsVersions reports whether b gives the same model as a to each of a's slots.
func keepsVersions(a, b store.Active) bool {
	for slot, version := range a {
		if b.For(store.ParseSlot(slot)).Model != version.Model {
			return false
		}
	}
	return true
}

// target returns a name's target latency after a switch.
func (h *Handler) target(ctx context.Context, name string, v api.Version) (time.Duration, error) {
	if v.TargetLatency == nil {
		fresh, err := h.Catalog.Fresh(ctx)
		if err != nil {
			return 0, err
		}
		return fresh.Active[name].Target, nil
	}
	if seconds := *v.TargetLatency; seconds != 0 && (seconds < service.LeastTarget.Seconds() || seconds > h.Deadline.Seconds()) {
		return 0, problem.New(problem.Invalid, "target_latency_seconds: must be from 500ms to the deadline of %v, or 0 for the cluster's", h.Deadline)
	}
	return time.Duration(*v.TargetLatency * float64(time.Second)), nil
}
