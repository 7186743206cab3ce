package copies

// A store that lacks much of a long log fetches the stubs and the segments without indexing them, and then copies a peer's index.

import (
	"context"
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// The calls by which it does so.
var (
	OfferCall     = rpc.Method[builtin.None, archive.Offer]{Path: "/peer/index/offer", Callers: peers.StoresOnly, MaxReply: 64 << 20}
	ReadOfferCall = rpc.Method[archive.OfferPart, []byte]{Path: "/peer/index/read", Callers: peers.StoresOnly, MaxReply: archive.MaxOfferPart + 1<<10}
)

func (s *Syncer) Offer(ctx context.Context, _ builtin.None) (archive.Offer, error) {
	return s.archive.Offer(ctx)
}

func (s *Syncer) ReadOffer(_ context.Context, part archive.OfferPart) ([]byte, error) {
	return s.archive.ReadOffer(part)
}

// worthLeaping reports whether copying all of the index is quicker than entering what it lacks. With no cold tier the
// bodies take longer than either.
func (s *Syncer) worthLeaping(head, target store.Head) bool {
	const fewest, cheaper = 200, 10
	return s.archive.Tier() != nil && s.peers.Count > 1 && target.Number-head.Number > max(fewest, target.Number/cheaper)
}

func (s *Syncer) leap(ctx context.Context, head, target store.Head) error {
	reach := func(to store.Head) error {
		for head = s.archive.Follow(head); head.Number < to.Number; {
			s.fetchAfter(ctx, head.Number)
			before := head
			if head = s.archive.Follow(head); head == before {
				return errNotAtHand(archive.Item{Number: head.Number + 1})
			}
		}
		return nil
	}
	donors := s.peers.Answering(rand.N(s.peers.Count))
	if len(donors) == 0 {
		return errNotAtHand(target)
	}
	// Most of the log comes first, so that the index is recent. The newest segments may be in no archive yet.
	if err := reach(store.Head{Number: target.Number - fetchAtOnce}); err != nil {
		return err
	}
	offer, err := callPeer(ctx, s, OfferCall, donors[0], builtin.None{})
	if err != nil {
		return err
	}
	return s.archive.TakeOffer(offer, func(part archive.OfferPart) ([]byte, error) {
		data, err := callPeer(ctx, s, ReadOfferCall, donors[0], part)
		s.fetched.Add(int64(len(data)))
		return data, err
	}, reach)
}

func callPeer[Request, Reply any](ctx context.Context, s *Syncer, m rpc.Method[Request, Reply], peer cluster.Peer, request Request) (none Reply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	reply, err := m.Call(ctx, s.peers, peer, &request)
	if err != nil {
		return none, err
	}
	return *reply, nil
}
