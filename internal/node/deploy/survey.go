package deploy

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// ErrOldCopy means that the cluster's keys have been changed from another copy of the operator's folder.
var ErrOldCopy = errors.New("this folder is an old copy: use the one from which the keys were last changed, and give no node this one's files")

// A survey is what the gateways say of the operator's folder.
type survey struct {
	retired pki.Retirements // among the folder's keys
	// These are nil, or say what is wrong with the folder.
	steps, stores, authority error
	// clock is nil, or says why this host must issue no certificate.
	clock error
}

// forKeys refuses a folder from which no key may be changed. One whose authority is retired must be able to replace it.
func (s survey) forKeys() error { return cmp.Or(s.steps, s.stores) }

// forNode refuses a folder whose keys would shut a new node out. One that lacks a store's replacement may still make another.
func (s survey) forNode() error { return cmp.Or(s.steps, s.authority, s.clock) }

// survey passes over a gateway that does not answer, since a node refuses an old copy's keys by itself.
func (k *keyring) survey(ctx context.Context) (s survey) {
	admin, err := LoadAdmin(k.dir)
	if err != nil {
		return survey{steps: err}
	}
	answers, failures := make([]*rpc.KeysHistory, len(admin.Gateways)), make([]error, len(admin.Gateways))
	var calls sync.WaitGroup
	for i, gateway := range admin.Gateways {
		calls.Go(func() { answers[i], failures[i] = rpc.AskHistory(ctx, k.keys(), gateway) })
	}
	s.clock = k.checkClock(ctx, admin.Gateways)
	calls.Wait()
	s.steps = ctx.Err()
	for i, h := range answers {
		if h == nil {
			continue
		}
		name := admin.Gateways[i].Name
		if !k.secrets.Has(h.LastStep) {
			s.steps = fmt.Errorf("%s has seen a change that %s lacks, so %w", name, k.dir, ErrOldCopy)
		}
		if admin.External == nil && h.Replacements > cluster.Replacements(admin.Stores) {
			s.stores = fmt.Errorf("%s has seen a store's replacement that %s lacks, so %w. If that folder is lost, or is old too, "+
				"stop that store and replace it again from this one", name, k.dir, ErrOldCopy)
		}
		s.retired = s.retired.With(k.secrets.Keys(nil), h.Retired)
	}
	_, foreign := errors.AsType[x509.UnknownAuthorityError](errors.Join(failures...))
	switch {
	case len(k.keys().Without(s.retired).Trusted) == 0:
		s.authority = fmt.Errorf("the authority in %s has been retired: run 'keys replace authority' first", k.dir)
	case foreign && !slices.Contains(failures, nil):
		s.authority = fmt.Errorf("the authority in %s vouches for no gateway that answers: either the folder is an old copy, "+
			"or the gateways lack their keys.json, or another cluster has their ports", k.dir)
	}
	return s
}

// maxClockError is half of the time by which a certificate is dated back.
const maxClockError = 12 * time.Hour

// checkClock fails if half or more of the gateways that answer have a very different time. The nodes would take certificates that
// are not yet valid, or no longer, and could then not call each other. A tie fails, since one of the gateways may share this host.
func (k *keyring) checkClock(ctx context.Context, gateways []cluster.Peer) error {
	var against, ahead atomic.Int64
	var calls sync.WaitGroup
	for _, gateway := range gateways {
		calls.Go(func() {
			theirs, err := rpc.AskTime(ctx, k.authority.Trusted, gateway)
			if by := time.Since(theirs); err == nil && by.Abs() > maxClockError {
				against.Add(1)
				ahead.Store(int64(by))
			} else if err == nil {
				against.Add(-1)
			}
		})
	}
	if calls.Wait(); ahead.Load() != 0 && against.Load() >= 0 {
		return fmt.Errorf("this host's clock differs from the gateways' by %v, so its certificates might not be valid for them: set the clock that is wrong",
			time.Duration(ahead.Load()).Abs().Round(time.Minute))
	}
	return nil
}
