package scheduler

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"strconv"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A batch is the contents of a command.Batch.
type batch struct {
	*command.Batch
	version *version
	length  int // its class, if the version's requests vary in length
	seed    [32]byte
	// boundaries are the tensors that a run must keep.
	boundaries []model.TensorID
	members    func() []*store.Request
	// passOrder has, for each row of the batch, its row of the forward pass, in which all padding is one.
	passOrder func() []int
	proving   provingTimes

	mu     sync.Mutex
	filled *filledBatch
}

// A filledBatch is a batch with the outputs of one forward pass, and so with its root.
type filledBatch struct {
	pass *dispute.Pass
	receipt.Batch
	root  receipt.Digest
	order []int // the slot of each row
}

func contents(of *command.Batch) *batch { return of.Contents.(*batch) }

// newBatch gives a batch its contents. It needs the term's lock.
func (t *term) newBatch(of *command.Batch, seed [32]byte) *batch {
	b := &batch{Batch: of, version: t.library.versions[of.Model], seed: seed}
	_, b.length = receipt.SplitCut(of.Cut)
	b.boundaries = b.version.manifest.Boundaries(of.Cut)
	members := make([]*store.Request, len(of.Members))
	for i, key := range of.Members {
		members[i] = t.requests[key]
	}
	b.members = func() []*store.Request { return members }
	if of.Trial() {
		b.members = sync.OnceValue(b.madeUp)
	}
	b.passOrder = sync.OnceValue(func() (rows []int) {
		for _, slot := range (&receipt.Batch{Rows: b.Rows, Seed: seed}).Order() {
			rows = append(rows, min(slot, b.Requests))
		}
		return rows
	})
	of.Contents = b
	return b
}

func (t *term) inFlight(b *batch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.planner.InFlight(b.Batch)
}

// open gives a new batch its seed, and may record the batch. Its proving doesn't wait: the record only saves work
// for the next scheduler.
func (t *term) open(c command.Open) {
	var seed [32]byte
	rand.Read(seed[:])
	b := t.newBatch(c.Batch, seed)
	if !c.Record {
		return
	}
	pieces := t.feeder.piecesOf(b.members())
	go func() {
		record := store.Batch{ID: b.ID, Model: b.Model, Rows: b.Rows, Slices: b.Cut, Seed: seed, Pieces: pieces}
		for _, r := range b.members() {
			record.Members = append(record.Members, r.Header.Key)
		}
		if err := t.Store.RecordBatch(t.ctx, record); err != nil && t.ctx.Err() == nil {
			t.Log.Warn("can't record a batch", "batch", b.ID, "error", err)
		}
	}()
}

// madeUp returns a trial's requests.
func (b *batch) madeUp() []*store.Request {
	card, random := b.version.manifest.Card(), mathrand.NewChaCha8(b.seed)
	requests := make([]*store.Request, b.Requests)
	for i := range requests {
		r := &store.Request{Codes: card.Padding(b.length).Codes}
		random.Read(r.Codes)
		r.Header.Key = store.Key{Tenant: "trial", ID: strconv.Itoa(i)}
		r.Header.InputCommitment = card.Claim(r.Codes, r.Raw).Commitment()
		requests[i] = r
	}
	return requests
}

// claim returns a slot's claim, be it a request's or padding.
func (b *batch) claim(slot int) receipt.Claim {
	card := b.version.manifest.Card()
	if members := b.members(); slot < len(members) {
		return card.Claim(card.Lengthened(members[slot].Codes, b.length), members[slot].Raw)
	}
	return card.Padding(b.length)
}

// codes returns the inputs of a chunk of the forward pass, which runs the slots in order, up to
// the first of padding.
func (b *batch) codes(chunk int) (codes [][]byte) {
	for row := b.Chunks[chunk].Lo; row < b.Chunks[chunk].Hi; row++ {
		codes = append(codes, b.claim(row).Codes)
	}
	return codes
}

// withOutputs fills in a forward pass's outputs and computes the batch root, once.
func (b *batch) withOutputs(pass *dispute.Pass) *filledBatch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.filled != nil && b.filled.pass == pass {
		return b.filled
	}
	card, members := b.version.manifest.Card(), b.members()
	width := receipt.Width(card.Outputs)
	s := &filledBatch{pass: pass, Batch: receipt.Batch{Rows: b.Rows, Slices: b.Cut, Seed: b.seed, PaddingOutput: make([]byte, width)}}
	for i, chunk := range b.Chunks {
		for row := chunk.Lo; row < chunk.Hi; row++ {
			output := pass.Chunks[i].Data[(row-chunk.Lo)*width:][:width:width]
			if row == len(members) {
				s.PaddingOutput = output
				continue
			}
			h := members[row].Header
			s.Entries = append(s.Entries, receipt.Entry{Tenant: h.Key.Tenant, ID: h.Key.ID, InputCommitment: h.InputCommitment, Output: output})
		}
	}
	s.root, s.order = s.Tree(card).Root(), s.Order()
	b.filled = s
	return s
}
