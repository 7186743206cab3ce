package store

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

const (
	beatEvery = 300 * time.Millisecond
	// missedBeats is how many readings in a row must show no renewal before a rival
	// takes the seat. Counting readings, not time, means that an outage of the
	// stores, when nobody can renew, deposes nobody, and that no clocks are compared.
	missedBeats = 6
	// resignAfter frees the provers of a scheduler that is cut off from the stores.
	resignAfter = 6 * time.Second
)

// Campaign waits until the named gateway is elected scheduler, which takes about
// two seconds after the last one dies. The context that it returns ends when ctx
// does, or when the gateway learns that it is deposed, or can't tell.
//
// Two gateways may both believe that they hold the seat. That wastes work and
// harms nothing, since Finish does not rely on the election.
func (c *Client) Campaign(ctx context.Context, name string) (context.Context, Term, error) {
	bid := Bid{Holder: name, Token: rand.Text()} // Stale is 0: take a seat that was never held
	var seen int64
	for missed := 0; ; {
		seat, err := c.bid(ctx, bid)
		switch {
		case err != nil:
			return nil, Term{}, err
		case seat.Token == bid.Token:
			held, resign := context.WithCancel(ctx)
			go c.renew(held, resign, Bid{Holder: name, Token: bid.Token, Stale: -1})
			return held, seat.Term, nil
		case seat.Beat != seen:
			seen, missed = seat.Beat, 0
		default:
			missed++
		}
		// A seat in our own name is left from before a restart or a resignation.
		if missed >= missedBeats || seat.Term.Holder == name {
			bid.Stale = seen
		} else {
			cluster.Sleep(ctx, beatEvery)
		}
	}
}

func (c *Client) renew(held context.Context, resign context.CancelFunc, bid Bid) {
	defer resign()
	for cluster.Sleep(held, beatEvery) {
		ctx, cancel := context.WithTimeout(held, resignAfter)
		seat, err := c.bid(ctx, bid)
		cancel()
		if err != nil || seat.Token != bid.Token {
			return
		}
	}
}

func (c *Client) bid(ctx context.Context, bid Bid) (Seat, error) {
	reply, err := ask(ctx, c, SchedulerCall, &bid, quick)
	if err != nil {
		return Seat{}, err
	}
	c.tellOfTokens(reply.Tokens)
	return reply.Seat, nil
}

// Scheduler returns the latest term. Its holder may have died since.
func (c *Client) Scheduler(ctx context.Context) (Term, error) {
	seat, err := ask(ctx, c, SchedulerCall, &Bid{}, quick)
	if err != nil {
		return Term{}, err
	}
	return seat.Term, nil
}
