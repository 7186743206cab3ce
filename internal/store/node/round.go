package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

var roundCall = cluster.Method[roundRequest, roundReply]{Path: "/peer/round", Callers: storesAndAdmin}

type roundRequest struct {
	Call recovery.Call
	// For Begin and Start: the longest archive in the round, and the ticket of the best log.
	Floor      store.Head
	BestTicket recovery.Ticket
}

type roundReply struct {
	Pledge  recovery.Pledge
	Archive store.Head
}

// convene makes a round's calls, to the convener's own store as to any other. admin is
// the operator's configuration, if the round is the operator's.
func convene(ctx context.Context, credentials *cluster.Credentials, round recovery.Round, admin *cluster.Config) error {
	stores := credentials.Stores()
	frozen := make([]roundReply, len(stores))
	for call := round.Call(); call.Verb != recovery.Done; call = round.Call() {
		if call.Verb == recovery.Begin {
			if err := noteCounter(admin, call.Incarnation.Counter); err != nil {
				return err
			}
		}
		request := &roundRequest{call, frozen[call.Longest].Archive, frozen[call.Best].Pledge.Ticket}
		reply, err := roundCall.Call(ctx, credentials, stores[call.Store], request)
		if err != nil {
			return fmt.Errorf("%s: %w", stores[call.Store].Name, err)
		}
		if call.Verb == recovery.Freeze {
			frozen[call.Store] = *reply
		}
		if err := round.Succeeded(reply.Pledge); err != nil {
			return err
		}
	}
	return nil
}

// takePart answers one call of a round.
func (n *node) takePart(ctx context.Context, r roundRequest) (reply roundReply, err error) {
	select {
	case <-n.keeper.replayed:
	case <-ctx.Done():
		return reply, ctx.Err()
	}
	n.power.Lock()
	defer n.power.Unlock()
	defer func() { n.frozenAt.Store(new(time.Now())) }()
	if err := ctx.Err(); err != nil {
		return reply, err // the convener has given up, or this store is stopping
	}
	switch call := r.Call; {
	case call.Verb == recovery.Freeze:
		n.turnOff()
		reply.Archive, _ = n.archive.Head()
		reply.Pledge = recovery.Pledge{
			Ticket: n.claim(), Incarnation: n.incarnation().Incarnation, Segments: reply.Archive.Number, Full: n.full.Load(),
		}
		reply.Pledge.Log, reply.Pledge.Term, err = n.readLog()
		return reply, err
	case call.Verb == recovery.Confirm && n.gate.Holds(call.Ticket):
		return reply, nil
	case call.Verb == recovery.Begin && n.gate.Holds(call.Ticket):
		return reply, n.begin(r)
	case call.Verb == recovery.Start && n.gate.Open(call.Ticket):
		return reply, n.startChosen(ctx, r)
	}
	return reply, errOvertaken
}

// next is the incarnation that a round begins.
func (n *node) next(r roundRequest) incarnation.Record {
	return incarnation.Record{Cluster: n.config.Cluster, Incarnation: r.Call.Incarnation, Start: r.Floor}
}

// begin takes this store's log, which is the best, into a new incarnation.
func (n *node) begin(r roundRequest) error {
	if err := n.disk.Carry(n.next(r).ID()); err != nil {
		return err
	}
	if err := n.enter(n.next(r), r.Floor.Number); err != nil {
		return err
	}
	_, _, err := n.readLog()
	return err
}

func (n *node) startChosen(ctx context.Context, r roundRequest) error {
	stores := n.credentials.Stores()
	best := stores[r.Call.Best]
	if r.Call.Copy {
		keep, err := n.onChain(ctx, stores[r.Call.Longest], r.Floor)
		if err != nil {
			return err
		}
		if err := n.enter(n.next(r), keep); err != nil {
			return err
		}
		seed, err := n.download(ctx, best, seedRequest{Ticket: r.BestTicket})
		if err != nil {
			return err
		}
		defer seed.Discard()
		if err := n.disk.Install(seed); err != nil {
			return err
		}
	}
	if err := n.disk.RaiseTerm(r.Call.Term); err != nil {
		return err
	}
	n.log.Info("chosen to restart the cluster", "best_log", best.Name, "term", r.Call.Term)
	n.metrics.recoveries.WithLabelValues("chosen").Inc()
	return n.turnOn(r.Floor)
}

// GoOn restarts a cluster that is waiting, from the best log among the stores other
// than those named. Whatever only they knew is lost, so nothing but an operator's
// command calls it. It refuses if the cluster has a quorum, or a named store answers.
func GoOn(ctx context.Context, admin *cluster.Config, without []string) error {
	credentials, err := admin.Credentials()
	if err != nil {
		return err
	}
	defer credentials.Close()
	health := builtin.NewClient(admin, credentials).Health(ctx)
	var left []int
	for _, name := range without {
		i := slices.IndexFunc(admin.Stores, func(p cluster.Peer) bool { return p.Name == name })
		if i < 0 {
			return fmt.Errorf("there is no store named %s", name)
		}
		left = append(left, i)
	}
	for i, s := range health.Stores {
		switch named := slices.Contains(left, i); {
		case s.Quorum:
			return fmt.Errorf("%s has a quorum: the cluster is not waiting for anyone", s.Name)
		case named && s.Phase != store.Unreachable:
			return fmt.Errorf("%s answers, so there is no need to go on without it", s.Name)
		case !named && s.Phase == store.Unreachable:
			return fmt.Errorf("%w: %s does not answer: start it, or name it too", store.ErrUnavailable, s.Name)
		}
	}
	next := recovery.Incarnation{Counter: lastCounter(admin) + 1, Value: randomValue()}
	round, err := recovery.ForcedRound(len(admin.Stores), left, next)
	if err != nil {
		return err
	}
	return convene(ctx, credentials, round, admin)
}
