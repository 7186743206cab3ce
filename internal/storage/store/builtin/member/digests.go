package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// DigestCall asks for the digest of a store's state as of an entry of the log.
var DigestCall = rpc.Method[uint64, state.Digest]{Path: "/peer/digest", Callers: peers.StoresOnly}

var errNoAgreement = errors.New("no majority of the stores confirms this one's state")

// Digest answers DigestCall, even before the voter has settled.
func (m *Member) Digest(ctx context.Context, index uint64) (digest state.Digest, _ error) {
	v := m.running.Load()
	err := v.Use(ctx, func(ctx context.Context) (err error) {
		digest, err = v.Machine().Digest(ctx, index)
		return err
	})
	return digest, err
}

// CompareDigests returns nil if a majority, this store included, had the same state at the last
// entry that this one has applied. If a majority share another, this store's is marked as damaged.
//
// Checksums show that a store has what it wrote. Only this shows that it wrote what the others did.
func (m *Member) CompareDigests(ctx context.Context, v *voter.Voter) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	index := v.Machine().Meta().Applied.Index
	own, err := v.Machine().Digest(ctx, index)
	if err != nil {
		return err
	}
	type answer struct {
		from   cluster.Peer
		digest *state.Digest
	}
	answers := make(chan answer, m.Peers.Count)
	for i, peer := range m.Peers.Stores() {
		go func() {
			digest := &own
			if i != m.Peers.Self {
				digest, _ = DigestCall.Call(ctx, m.Peers, peer, &index)
			}
			answers <- answer{peer, digest}
		}()
	}
	holders := map[state.Digest]int{}
	for range m.Peers.Count {
		a := <-answers
		if a.digest == nil {
			continue
		}
		holders[*a.digest]++
		if holders[*a.digest] < m.Peers.Majority() {
			continue
		}
		if *a.digest != own {
			m.endOutvoted(ctx, v, a.from, fmt.Errorf("at entry %d this store's state is not the majority's", index))
		}
		return v.Damage()
	}
	return errNoAgreement
}

// endOutvoted ends a voter whose state differs from a majority's. Suppose that the majority has gone back to old disks. This store may then
// have the only copy of some promises. So its log is condemned only once a store of the majority has said that it lacks none of them.
func (m *Member) endOutvoted(ctx context.Context, v *voter.Voter, ofMajority cluster.Peer, difference error) {
	meta := v.Machine().Meta()
	switch reply, err := m.knock(ctx, ofMajority, meta.Point(), meta.Restart()); {
	case err != nil:
		v.MarkDamaged(difference) // askToJoin knocks again before the state is replaced
	case reply.Lacking:
		v.MarkDamaged(reply.Stop.Err())
	default:
		v.Condemn(difference)
	}
}

// scrub looks for damage to the replicated state, about 1% of the time.
func (m *Member) scrub(ctx context.Context, v *voter.Voter) {
	const shortestPause = 5 * time.Second
	var before time.Duration
	for pause := shortestPause; process.Sleep(ctx, pause); {
		var err error
		var took time.Duration
		if !m.Full() { // it needs room for a copy of the write-ahead log
			took = process.Time(func() { err = v.Scrub(ctx) })
		}
		// One check may be slow only because the process was paused or starved.
		pause, before = max(shortestPause, 100*min(took, before)), took
		if m.standsAside(ctx, v) {
			return
		}
		if err := errors.Join(err, m.CompareDigests(ctx, v)); err != nil {
			m.Log.Debug("checking the replicated state", "error", err)
		}
	}
}
