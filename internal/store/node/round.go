package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

var roundCall = cluster.Method[roundRequest, roundReply]{Path: "/peer/round", Callers: storesAndAdmin}

type roundRequest struct {
	Call recovery.Call
	// For Start: the longest archive in the round, and the ticket of the best log.
	Floor      store.Head
	BestTicket recovery.Ticket
}

type roundReply struct {
	Pledge  recovery.Pledge
	Archive store.Head
}

// convene makes a round's calls, to the convener's own store as to any other.
func convene(ctx context.Context, credentials *cluster.Credentials, round recovery.Round) error {
	stores := credentials.Stores()
	tickets := make([]recovery.Ticket, len(stores))
	var floor store.Head
	for call := round.Call(); call.Verb != recovery.Done; call = round.Call() {
		reply, err := roundCall.Call(ctx, credentials, stores[call.Store], &roundRequest{call, floor, tickets[call.Best]})
		if err != nil {
			return fmt.Errorf("%s: %w", stores[call.Store].Name, err)
		}
		if call.Verb == recovery.Freeze {
			tickets[call.Store] = reply.Pledge.Ticket
		}
		if reply.Archive.Number > floor.Number {
			floor = reply.Archive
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
		reply.Pledge = recovery.Pledge{Ticket: n.claim(), Full: n.full.Load()}
		reply.Pledge.Log, reply.Pledge.Term, err = n.readLog()
		reply.Archive, _ = n.archive.Head()
		return reply, err
	case call.Verb == recovery.Confirm && n.gate.Holds(call.Ticket):
		return reply, nil
	case call.Verb == recovery.Start && n.gate.Open(call.Ticket):
		return reply, n.startChosen(ctx, r)
	}
	return reply, errOvertaken
}

func (n *node) startChosen(ctx context.Context, r roundRequest) error {
	best := n.credentials.Stores()[r.Call.Best]
	if r.Call.Copy {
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
	health := store.NewClient(admin, credentials).Health(ctx)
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
	round, err := recovery.ForcedRound(len(admin.Stores), left)
	if err != nil {
		return err
	}
	return convene(ctx, credentials, round)
}
