package node

import (
	"context"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) bid(ctx context.Context, b store.Bid) (store.BidReply, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (reply store.BidReply, err error) {
		if reply.Seat, err = contest(ctx, s, b); err == nil {
			// That went through a quorum, so the copy has all that was committed before the call.
			reply.Tokens, err = digestTokens(ctx, s)
		}
		return reply, err
	})
}

// contest reads the scheduler's seat, and renews or takes it if the bidder may. The
// seat's beat is the revision at which it was last written.
func contest(ctx context.Context, s *replica.Server, b store.Bid) (store.Seat, error) {
	for first := true; ; first = false {
		// A renewal is proved by its swap, so it may start from this store's own copy.
		var options []etcd.OpOption
		guess := first && b.Stale < 0
		if guess {
			options = append(options, etcd.WithSerializable())
		}
		reply, err := s.Get(ctx, seatKey, options...)
		if err != nil {
			return store.Seat{}, err
		}
		seat, beat, err := decode[store.Seat](reply.Kvs...)
		seat.Beat = beat
		if guess && b.Token != seat.Token {
			continue
		}
		if err != nil || b.Token == "" || b.Token != seat.Token && b.Stale != beat {
			return seat, err
		}
		if b.Token != seat.Token {
			seat = store.Seat{Term: store.Term{Holder: b.Holder, Number: seat.Term.Number + 1}, Token: b.Token}
		}
		swap, err := s.Txn(ctx).If(etcd.Compare(etcd.ModRevision(seatKey), "=", beat)).Then(etcd.OpPut(seatKey, encode(seat))).Commit()
		if err != nil {
			return store.Seat{}, err
		}
		if swap.Succeeded {
			seat.Beat = swap.Header.Revision
			return seat, nil
		}
	}
}
