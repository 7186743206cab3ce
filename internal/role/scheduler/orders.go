package scheduler

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/receipt"
)

var errNotWanted = errors.New("that attempt is not wanted")

// poll takes a heartbeat, and answers with the prover's orders when they change.
func (t *term) poll(ctx context.Context, from pki.Identity, poll *proverapi.Poll) (*proverapi.Orders, error) {
	offer := sanitize(poll.Offer, callInfoOf(ctx).ip)
	if offer.Replica = pki.IsReplica(from.Name); offer.Replica {
		t.metrics.replicaSpent(poll.Spent)
	}
	var orders command.Orders
	var news <-chan struct{}
	heard := true
	var suspects []string
	var distance time.Duration
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.pollers.end(from.Name, time.Now())
	}()
	t.stepInLine(func(p *plan.Planner, now time.Time) {
		if cores := p.Cores(from.Name); cores > 0 {
			t.bill.hearProver(now, from.Name, poll.Spent.CPU, cores)
		}
		if distance = t.pollers.begin(from.Name, now, poll.AtOnce); poll.Leaving {
			p.Leave(now, from.Name, offer.Session)
			return
		}
		heard = poll.Brief || p.Hear(now, from.Name, offer, poll.Kept[:min(len(poll.Kept), proverapi.MaxKept)]...)
		if heard {
			p.HearStacks(from.Name, poll.KeptStacks)
			p.SetDistance(from.Name, distance)
		}
		if heard && poll.Term == t.number {
			p.HearStalled(now, from.Name, poll.Stalled)
		}
		orders, news, suspects = p.Orders(from.Name), t.gate.news(from.Name), t.suspects
	})
	if !heard {
		return nil, proverapi.ErrNameTaken
	}
	drained := offer.Draining && len(orders.Attempts) == 0 && !orders.Stay
	if !poll.Leaving && !drained && poll.Term == t.number && poll.Revision == orders.Revision {
		timer := time.NewTimer(proverapi.PollTime)
		defer timer.Stop()
		if len(orders.Attempts) > 0 {
			timer.Reset(busyPollTime)
		}
		select {
		case <-news:
		case <-timer.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		t.stepInLine(func(p *plan.Planner, _ time.Time) { orders, suspects = p.Orders(from.Name), t.suspects })
	}
	reply := &proverapi.Orders{
		Term: t.number, Revision: orders.Revision, Load: orders.Load, Placed: orders.Placed, Batches: orders.Batches, Finishing: orders.Finishing, Suspects: suspects,
		Stay: orders.Stay,
	}
	for _, a := range orders.Attempts {
		var members []string
		for _, m := range a.Members {
			members = append(members, m.Batch.ID)
		}
		reply.Tasks = append(reply.Tasks, proverapi.Order{
			Attempt: a.ID, Model: a.Batch.Model, Memory: a.Memory, Resume: a.Resume, Stack: a.Kind == shape.Stack, Yields: orders.Yielding[a.ID],
			Task: duty.TaskID{Batch: a.Batch.ID, Run: a.Kind == shape.Run, Index: a.Index}, Members: members, MaxGap: a.MaxGap, Narrow: a.Narrow,
			Lane: a.Batch.Lane,
		})
	}
	// Replicas' polls share one small budget of memory, which a stranger could hold by not reading its inputs.
	if !offer.Replica {
		t.addInputs(from.Name, distance > 0, orders.Attempts, reply.Tasks)
	}
	return reply, nil
}

// addInputs saves a prover the round trip that would fetch each new task's input, if the inputs are small. An ordinary task gets its
// input so only if the prover is far, and if no in-line task would wait while that input is put together and sent.
func (t *term) addInputs(prover string, far bool, attempts []*command.Attempt, orders []proverapi.Order) {
	t.mu.Lock()
	sent := t.pollers.ordered(prover, attempts)
	t.mu.Unlock()
	isNew := func(a *command.Attempt, lane service.Lane) bool { return a.ID > sent && a.Batch.Lane == lane }
	lane, room := service.InLine, proverapi.MaxWithOrders
	if far && !slices.ContainsFunc(attempts, func(a *command.Attempt) bool { return isNew(a, service.InLine) }) {
		lane = service.Ordinary
	}
	for i, a := range attempts {
		if !isNew(a, lane) {
			continue
		}
		if size := inputBytes(a); size <= room {
			orders[i].Input, room = t.inputOf(a), room-size
		}
	}
}

// inputBytes is a little more than the size of an attempt's input.
func inputBytes(a *command.Attempt) (size int) {
	const besidesCodes = 256 // of one row, or of one tensor's source
	b := contents(a.Batch)
	card := b.version.manifest.Card()
	sources := 8*b.Rows + len(a.Holders)*(1+len(b.boundaries))*besidesCodes
	switch leg, _ := b.Leg(a.Task); {
	case a.Kind == shape.Slice || leg > 0:
		return sources
	case a.Kind == shape.Run || a.Kind == shape.Ends:
		return sources + b.Rows*(receipt.Width(card.Inputs)+receipt.Width(card.Outputs)+besidesCodes)
	}
	proofs := a.Children
	for _, m := range a.Members {
		proofs = slices.Concat(proofs, m.Children)
	}
	for _, data := range proofs {
		size += len(data) + besidesCodes
	}
	return size
}

// sanitize bounds what is kept of an offer. A host's name is qualified by the address
// that it calls from, so that a prover can't pass for another host's and crowd it.
func sanitize(o fleet.Offer, ip string) fleet.Offer {
	o.Addr, o.Host = clip(o.Addr), ip+" "+clip(o.Host)
	o.Zone, o.Release = clip(o.Zone), clip(o.Release)
	o.Loaded = slices.Clone(o.Loaded[:min(len(o.Loaded), 2*duty.MaxLoads)])
	o.Warm = slices.Clone(o.Warm[:min(len(o.Warm), duty.MaxWarm)])
	broken := o.Broken
	o.Broken = nil
	for model, why := range broken {
		if o.Broken == nil {
			o.Broken = map[shape.Digest]string{}
		}
		if len(o.Broken) < proverapi.MaxBroken {
			o.Broken[model] = clip(why)
		}
	}
	return o
}

// wanted returns one of a prover's attempts, and its batch.
func (t *term) wanted(name string, ref proverapi.Ref) (*command.Attempt, *batch, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.planner.Attempt(name, ref.Attempt)
	if a == nil || ref.Term != t.number {
		return nil, nil, errNotWanted
	}
	return a, contents(a.Batch), nil
}

// laneOf tells the gate whether an attempt is wanted, and in which lane.
func (t *term) laneOf(prover string, ref proverapi.Ref) (_ service.Lane, wanted bool) {
	_, b, err := t.wanted(prover, ref)
	if err != nil {
		return service.Ordinary, false
	}
	return b.Lane, true
}

func (t *term) input(ctx context.Context, from pki.Identity, ref *proverapi.Ref) (*proverapi.Input, error) {
	a, b, err := t.wanted(from.Name, *ref)
	if err != nil {
		return nil, err
	} else if callInfoOf(ctx).lane == service.InLine && b.Lane != service.InLine {
		return nil, errNotWanted // the call's URL names another attempt
	}
	return t.inputOf(a), nil
}

// inputOf is what one of a prover's tasks is done from, and no more: a join
// gets only proofs, and nobody gets a tenant's name or a request's ID.
func (t *term) inputOf(a *command.Attempt) *proverapi.Input {
	b := contents(a.Batch)
	if slice, isLeg := b.Leg(a.Task); isLeg {
		in := &proverapi.Input{Task: proof.Task{Rows: b.Rows, Slices: b.Cut, Node: slice}, Order: b.passOrder(), Sources: b.sources(a, slice)}
		for chunk := 0; slice == 0 && chunk < len(b.Chunks); chunk++ {
			in.Claims = append(in.Claims, b.codes(chunk)...)
		}
		return in
	}
	if a.Kind == shape.Run {
		in := &proverapi.Input{Task: proof.Task{Slices: b.Cut}, Claims: b.codes(a.Index)}
		if b.Whole {
			in.Order = b.passOrder()
		}
		return in
	}
	if a.Kind == shape.Stack {
		return t.stackInput(a)
	}
	s := b.withOutputs(a.Pass)
	in := &proverapi.Input{Task: proof.Task{Rows: b.Rows, Slices: b.Cut, BatchRoot: s.root, Node: a.Index}, Children: a.Children}
	t.metrics.joining(in.Children)
	switch a.Kind {
	case shape.Slice:
		in.Order, in.Sources = b.passOrder(), b.sources(a, a.Index)
	case shape.Ends:
		in.Rows = make([]proof.Row, b.Rows)
		padding := b.claim(b.Requests)
		for row, slot := range s.order {
			in.Rows[row] = proof.Row{Header: s.Header(slot), Claim: padding, Output: s.PaddingOutput}
			if slot < b.Requests {
				in.Rows[row].Claim, in.Rows[row].Output = b.claim(slot), s.Entries[slot].Output
			}
		}
	}
	return in
}

// sources says where an attempt finds what a slice reads.
func (b *batch) sources(a *command.Attempt, slice int) (sources []proverapi.Source) {
	for i, chunk := range b.Chunks {
		source := proverapi.Source{Rows: chunk.Hi - chunk.Lo, Holders: a.Holders[i], Hashes: map[model.TensorID]shape.Digest{}}
		for _, id := range b.version.manifest.Tree(b.Cut)[slice].Reads {
			source.Hashes[id] = a.Pass.Chunks[i].Links[int(id)]
		}
		sources = append(sources, source)
	}
	return sources
}

// stackInput has only proofs, and what they state.
func (t *term) stackInput(a *command.Attempt) *proverapi.Input {
	in := &proverapi.Input{}
	for i, m := range membersOf(a) {
		in.Members = append(in.Members, proverapi.Member{Model: a.Members[i].Batch.Model, Rows: m.Rows, Slices: m.Slices, BatchRoot: m.BatchRoot, Children: len(m.Children)})
		in.Children = append(in.Children, m.Children...)
		contents(a.Members[i].Batch).proving.note(shape.Stack, time.Now())
	}
	t.metrics.joining(in.Children)
	return in
}

// membersOf returns the statements that a stack was ordered for.
func membersOf(a *command.Attempt) (members []proof.Member) {
	for _, m := range a.Members {
		b := contents(m.Batch)
		members = append(members, proof.Member{Manifest: b.version.manifest, Rows: b.Rows, Slices: b.Cut, BatchRoot: b.withOutputs(m.Pass).root, Children: m.Children})
	}
	return members
}

// claims lets a slice's prover recompute boundaries that it can't fetch.
func (t *term) claims(_ context.Context, from pki.Identity, ref *proverapi.ChunkRef) (*[][]byte, error) {
	a, b, err := t.wanted(from.Name, ref.Ref)
	if err != nil || a.Kind != shape.Slice || ref.Chunk < 0 || ref.Chunk >= len(b.Chunks) {
		return nil, errNotWanted
	}
	t.metrics.recomputed.Inc()
	return new(b.codes(ref.Chunk)), nil
}

// clip makes a prover's text safe to keep, and to show on one line.
func clip(text string) string {
	return strings.Map(func(r rune) rune {
		if !strconv.IsPrint(r) {
			return ' '
		}
		return r
	}, strings.Clone(text[:min(len(text), 300)]))
}
