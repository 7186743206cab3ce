package prover

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// pollLimit is how long a poll may take before the scheduler counts as lost.
const pollLimit = proverapi.PollTime + 1500*time.Millisecond

// offerEvery is how soon an offer that has not changed is sent again.
const offerEvery = 200 * time.Millisecond

// follow polls a scheduler until it stops answering, elected ends, or the prover has drained. The polls are the
// prover's heartbeats, and wait for nothing that a task can hold.
func (n *node) follow(elected context.Context, scheduler cluster.Peer) {
	var last *proverapi.Orders
	var offer duty.Offer
	var offered time.Time
	var answered bool
	following, stop := process.Until(n.ctx, elected)
	defer stop()
	for following.Err() == nil {
		ctx, cancel := context.WithTimeout(service.WithLane(following, service.InLine), pollLimit)
		n.mu.Lock()
		n.scheduler, n.repoll = scheduler, cancel
		poll := proverapi.Poll{Offer: n.offer(), AtOnce: answered}
		if last != nil {
			poll.Term, poll.Revision, poll.Stalled = last.Term, last.Revision, slices.Clone(n.stalled)
		} else {
			poll.Kept, poll.KeptStacks = n.kept(), n.keptStacks()
		}
		n.mu.Unlock()
		if last != nil && !offer.Draining && time.Since(offered) < offerEvery && reflect.DeepEqual(poll.Offer, offer) {
			poll.Offer, poll.Brief = duty.Offer{}, true
		} else {
			offer, offered = poll.Offer, time.Now()
		}
		poll.Spent = n.unreported()

		orders, err := proverapi.PollCall.Call(ctx, n.credentials, scheduler, &poll)
		cut := errors.Is(ctx.Err(), context.Canceled)
		cancel()
		if answered = err == nil; answered || cut { // a poll that is cut short has nearly always arrived, and was being held
			n.countReported(poll.Spent)
		}
		switch {
		case err != nil && cut:
			offered = time.Time{} // it may not have arrived
		case errors.Is(err, proverapi.ErrNameTaken):
			// Another process is polling with this certificate. If it is this prover's own predecessor, the
			// refusal soon ends. Otherwise this process waits as a standby.
			n.log.Warn("the scheduler refused this prover", "error", err)
			if last = nil; poll.Offer.Draining {
				return
			}
			process.Sleep(n.ctx, proverapi.PollTime)
		case err != nil:
			n.log.Warn("lost the scheduler", "scheduler", scheduler.Name, "error", err)
			return
		case last != nil && orders.Term != last.Term:
			last = nil // the same scheduler in a new term, which must hear what was kept
		case poll.Offer.Draining && len(orders.Tasks) == 0 && !orders.Stay:
			return
		default:
			last = orders
			n.heard.Store(true)
			n.applyOrders(orders)
		}
	}
}

// offer needs the node's lock.
func (n *node) offer() duty.Offer {
	offer := n.machine
	offer.Draining, offer.MayStay = n.draining, n.mayStay
	offer.BatchMemory, offer.Broken = n.batchMemory, map[duty.Digest]string{}
	for _, v := range n.versions {
		if v.prover != nil {
			offer.Loaded = append(offer.Loaded, v.commitment)
			if v.warm && len(offer.Warm) < duty.MaxWarm {
				offer.Warm = append(offer.Warm, v.commitment)
			}
		} else if v.err != nil && len(offer.Broken) < proverapi.MaxBroken {
			offer.Broken[v.commitment] = fmt.Sprintf("%.300s", v.err)
		}
	}
	return offer
}

// applyOrders starts what is newly ordered, and stops what no longer is.
func (n *node) applyOrders(orders *proverapi.Orders) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if orders.Term != n.term {
		n.log.Info("following a scheduler", "scheduler", n.scheduler.Name, "term", orders.Term)
		// The attempts end with their term, but the work goes on, for the new
		// scheduler will probably ask for it.
		for _, w := range n.computations {
			w.orphaned = true
		}
		if n.term != 0 {
			n.running.Go(func() { n.restock(orders.Term) })
		}
	}
	for id, cancel := range n.attempts {
		if orders.Term != n.term || !slices.ContainsFunc(orders.Tasks, func(o proverapi.Order) bool { return o.Attempt == id }) {
			cancel()
			delete(n.attempts, id)
		}
	}
	n.stalled = slices.DeleteFunc(n.stalled, func(id uint64) bool { return n.attempts[id] == nil })
	n.term = orders.Term
	n.load(orders.Load)
	if orders.Placed && n.loadedAll() {
		n.stocked.Store(true)
	}
	n.forgetAllBut(orders.Batches, orders.Finishing)
	n.suspects.set(orders.Suspects)
	var yielding []uint64
	for _, order := range orders.Tasks {
		if order.Yields {
			yielding = append(yielding, order.Attempt)
		}
	}
	n.cores.setYielding(yielding)
	for _, order := range orders.Tasks {
		if n.attempts[order.Attempt] == nil {
			ctx, cancel := context.WithCancel(service.WithLane(n.ctx, order.Lane))
			n.attempts[order.Attempt] = cancel
			a := &attempt{n, order, proverapi.Ref{Term: n.term, Attempt: order.Attempt}, n.ready(order.Model), n.watch(order.Attempt, order.MaxGap)}
			n.running.Go(func() { a.run(ctx) })
		}
	}
}
