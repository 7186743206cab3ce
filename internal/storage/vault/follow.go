package vault

// This file is what a scheduler reads and keeps: the open requests, and its recorded batches.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// errListAgain says that a tenant has been erased since a follower was told of its requests.
var errListAgain = errors.New("a tenant has been erased")

// Follow leaves out what an erased tenant has open. That can only be a call which was on its way when the tenant was revoked.
func (v *Vault) Follow(ctx context.Context, f func(store.Change)) error {
	for {
		following, cancel := context.WithCancel(ctx)
		var failure error
		told := follower{vault: v}
		err := v.Store.Follow(following, func(c store.Change) {
			if failure = cmp.Or(failure, told.show(following, &c)); failure != nil {
				cancel()
				return
			}
			f(c)
		})
		if cancel(); failure != errListAgain {
			return cmp.Or(failure, err)
		}
	}
}

// A follower is what one caller of Follow has been told since the last Reset.
type follower struct {
	vault   *Vault
	ids     map[store.Key]string // of the open requests, by their stored keys
	tenants map[string]bool      // of those, and of the jobs
	ring    *keyring.Ring        // which has their keys

	// These have been left out.
	erased     map[store.Key]bool
	erasedJobs map[uint64]bool
}

func (f *follower) show(ctx context.Context, c *store.Change) error {
	if c.Reset {
		f.ids, f.tenants, f.erased, f.erasedJobs = map[store.Key]string{}, map[string]bool{}, map[store.Key]bool{}, map[uint64]bool{}
	}
	if ring := f.vault.known(); ring != f.ring {
		f.ring = ring
		for tenant := range f.tenants {
			if _, err := ring.Tenant(tenant); err != nil {
				return errListAgain
			}
		}
	}
	var batches []store.Batch
	for _, b := range c.Batches {
		// One that can't be read is of release 0.1.0, or had an erased tenant's request. A scheduler can do without it.
		if b.Ciphertext == nil {
			continue
		}
		if ring, err := f.vault.RingWith(ctx, b.Period.Generation); err == nil && showBatch(ring, &b) == nil {
			batches = append(batches, b)
		} else if err != nil {
			return err
		}
	}
	c.Batches = batches
	return cmp.Or(f.showRequests(ctx, c), f.showJobs(ctx, c.Jobs))
}

func (f *follower) showRequests(ctx context.Context, c *store.Change) error {
	stored, errs := make([]store.Key, len(c.Accepted)), make([]error, len(c.Accepted))
	parallel.Ranges(len(stored), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			stored[i] = c.Accepted[i].Header.Key
			c.Accepted[i], errs[i] = f.vault.showRequest(ctx, c.Accepted[i])
		}
	})
	accepted, decided := c.Accepted[:0], c.Decided[:0]
	for i, r := range c.Accepted {
		switch key := stored[i]; {
		case errors.Is(errs[i], keyring.ErrErased), errors.Is(errs[i], store.ErrExpired): // the second only in a ledger that has gone back
			f.erased[key] = true
		case errs[i] != nil:
			return fmt.Errorf("an open request: %w", errs[i])
		default:
			f.ids[key], f.tenants[key.Tenant], accepted = r.Header.Key.ID, true, append(accepted, r)
		}
	}
	for _, key := range c.Decided {
		if id, told := f.ids[key]; told {
			decided = append(decided, store.Key{Tenant: key.Tenant, ID: id})
		}
		delete(f.ids, key)
		delete(f.erased, key)
	}
	c.Accepted, c.Decided, c.Open = accepted, decided, max(0, c.Open-len(f.erased))
	return nil
}

func (f *follower) showJobs(ctx context.Context, news *store.JobNews) error {
	if news == nil {
		return nil
	}
	for i, job := range news.Changed {
		switch err := f.vault.showJobs(ctx, news.Changed[i:i+1]); {
		case errors.Is(err, keyring.ErrErased):
			f.erasedJobs[job.Number] = true
		case err != nil:
			return err
		default:
			f.tenants[job.Key.Tenant] = true
		}
	}
	news.Changed = slices.DeleteFunc(news.Changed, func(job store.JobStatus) bool { return f.erasedJobs[job.Number] })
	return nil
}

func (v *Vault) showRequest(ctx context.Context, r store.Request) (store.Request, error) {
	if r.Ciphertext == nil {
		v.unhashed.Store(r.Header.Key, true)
		return r, nil
	}
	key, err := v.keyIn(ctx, r.Period.Generation, r.Header.Key.Tenant)
	if err != nil {
		return r, err
	}
	return key.showRequest(r)
}

// RecordBatch leaves the stores the hashes of the members, by which they drop a batch that has none open.
func (v *Vault) RecordBatch(ctx context.Context, b store.Batch) error {
	ring, err := v.WritingRing(ctx)
	if err != nil {
		return err
	}
	period := v.inputPeriod(ring, time.Now())
	key, err := batchKey(ring, period, b.Members)
	if err != nil {
		return err
	}
	hidden := store.Batch{ID: b.ID, Period: period, Ciphertext: key.Encrypt(codec.Marshal(b))}
	for _, member := range b.Members {
		key, err := keyOf(ring, member.Tenant)
		if err != nil {
			return err
		}
		hashed, _ := key.hash(member.Job()) // which for a lone request is its own key
		hidden.Members = append(hidden.Members, hashed)
	}
	hidden.Members = slices.Compact(hidden.Members)
	return v.Store.RecordBatch(ctx, hidden)
}

// batchKey needs the key of each member's tenant, so erasing any of them locks the record wherever a log has kept it.
// The record has their IDs, and the seed with which a batch's leaves confirm guesses.
func batchKey(ring *keyring.Ring, p store.Period, members []store.Key) (keyring.Key, error) {
	key, expired := ring.Inputs(p)
	seen := map[string]bool{}
	for _, member := range members {
		if seen[member.Tenant] {
			continue
		}
		own, err := ring.Tenant(member.Tenant)
		if err != nil {
			return keyring.Key{}, err
		}
		key, seen[member.Tenant] = own.Derive("batch", key[:]), true
	}
	return key, expired
}

func showBatch(ring *keyring.Ring, b *store.Batch) error {
	key, err := batchKey(ring, b.Period, b.Members)
	if err != nil {
		return err
	}
	data, err := key.Decrypt(b.Ciphertext)
	if err != nil {
		return err
	}
	*b = store.Batch{}
	return codec.Unmarshal(data, b)
}
