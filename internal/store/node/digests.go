package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// digestCall tells a store of the caller's digest as of an entry of the log, and returns that store's.
var digestCall = cluster.Method[digestRequest, replica.Digest]{Path: "/peer/digest", Callers: storesOnly}

type digestRequest struct {
	Caller string
	Index  uint64
	Digest replica.Digest
}

var errNoAgreement = errors.New("no majority of the stores confirms this one's state")

// An agreement is, for each store, the latest entry at which it is known to have had this one's digest.
// That covers all earlier entries, since a digest is a hash chain.
type agreement struct {
	mu    sync.Mutex
	until map[string]uint64
}

func (a *agreement) note(name string, index uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.until == nil {
		a.until = map[string]uint64{}
	}
	a.until[name] = max(a.until[name], index)
}

func (a *agreement) count(index uint64) (stores int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, until := range a.until {
		if until >= index {
			stores++
		}
	}
	return stores
}

func (a *agreement) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.until)
}

func (n *node) digest(ctx context.Context, theirs digestRequest) (replica.Digest, error) {
	s := n.etcd.Load()
	ctx, leave, err := s.Enter(ctx)
	if err != nil {
		return replica.Digest{}, err
	}
	defer leave()
	own, err := s.Digest(ctx, theirs.Index)
	if err == nil && own == theirs.Digest {
		n.agreement.note(theirs.Caller, theirs.Index)
	}
	return own, err
}

// compareDigests returns nil if a majority, this store included, had the same state at the last
// entry that this one has applied. If a majority share another, this store's is marked as damaged.
//
// Checksums show that a store has what it wrote. Only this shows that it wrote what the others did.
func (n *node) compareDigests(ctx context.Context, s *replica.Server) error {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	index, majority := s.Applied(), recovery.Majority(n.count)
	own, err := s.Digest(ctx, index)
	if err != nil {
		return err
	}
	n.agreement.note(n.config.Name, index)
	if n.agreement.count(index) >= majority {
		return nil
	}

	type vote struct {
		name   string
		digest *replica.Digest // nil if there was no answer
	}
	votes, dissent := make(chan vote, n.count), map[replica.Digest]int{}
	for i, peer := range n.credentials.Stores() {
		if i != n.self {
			go func() {
				ctx, cancel := context.WithTimeout(n.life, patience) // the slower stores are left to finish
				defer cancel()
				digest, _ := digestCall.Call(ctx, n.peers(), peer, &digestRequest{n.config.Name, index, own})
				votes <- vote{peer.Name, digest}
			}()
		}
	}
	for waiting := n.count - 1; n.agreement.count(index) < majority; {
		if waiting == 0 || ctx.Err() != nil {
			return errNoAgreement
		}
		select {
		case v := <-votes:
			waiting--
			switch {
			case v.digest == nil:
			case *v.digest == own:
				n.agreement.note(v.name, index)
			default:
				dissent[*v.digest]++
				if dissent[*v.digest] >= majority {
					s.MarkDamaged(fmt.Errorf("at entry %d this store's state is not the majority's", index))
					return s.Damage()
				}
			}
		case <-time.After(20 * time.Millisecond): // the others' own calls may have brought agreement
		}
	}
	return nil
}

// awaitAgreement holds back a store that has just started until a majority confirms its state.
// It returns false if etcd is stopped first.
func (n *node) awaitAgreement(ctx context.Context, s *replica.Server) bool {
	for ctx.Err() == nil {
		err := n.compareDigests(ctx, s)
		if err == nil {
			n.detail.Store("")
			return true
		}
		n.explain(ctx, "starting", err)
	}
	return false
}

// scrubState looks for damage to the replicated state, about 1% of the time.
func (n *node) scrubState(ctx context.Context, s *replica.Server) {
	for pause := scrubEvery; cluster.Sleep(ctx, pause); {
		start := time.Now()
		var err error
		if !n.full.Load() { // it needs room for a copy of the database
			err = s.Scrub(ctx)
		}
		pause = max(scrubEvery, 100*time.Since(start))
		if err := errors.Join(err, n.compareDigests(ctx, s)); err != nil {
			n.log.Debug("checking the replicated state", "error", err)
		}
	}
}

// scrubEvery is the shortest pause between two readings of a store's files.
const scrubEvery = 5 * time.Second
