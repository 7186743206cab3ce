package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Why a whole batch is withheld, and why one of its results is.
var (
	ErrUnsound   = errors.New("does not verify")
	ErrMisplaced = errors.New("is not the request that it is said to decide")
)

// A Result is a row of a batch whose seal this process has verified. Every result that a gateway releases comes from one. It is for one goroutine.
type Result struct {
	Card      *receipt.Card
	Proof     []byte
	ProofHash receipt.Digest

	row   *body.Row
	batch verifiedBatch
	own   []byte // the receipt's part between its card and its seal, once that has been made
}

// Head is the receipt without the seal that ends it, and perhaps without all that comes up to the end of its card.
func (r *Result) Head(withCard bool) []byte {
	if withCard {
		whole := r.row.Receipt(r.batch.tree)
		whole.Proof = nil
		return whole.Bytes()
	}
	if r.own == nil {
		r.own = r.row.Receipt(r.batch.tree).Own()
	}
	return r.own
}

// HasLeaf is false in format 1, whose leaves only the log can make.
func (r *Result) HasLeaf() bool { return !r.batch.Format1 }

// Leaf is the result's part of its inclusion file, if it HasLeaf.
func (r *Result) Leaf() logproof.Leaf { return r.batch.ResultLeaf(r.row, r.Head(false)) }

// HeadBytes is about the length of the Head.
func (r *Result) HeadBytes(withCard bool) int {
	if !withCard {
		return len(r.row.Output)
	}
	return len(r.Card.Bytes()) + len(r.row.Output)
}

// Result returns that of a request which has one.
//
// The scheduler verified the proof before it stored it. Verifying it again costs
// little for a whole segment, and takes the scheduler, the stores and their disks
// out of what the first promise rests on.
func (r *Reader) Result(ctx context.Context, status store.Status) (*Result, error) {
	f, err := r.Find(ctx, status, nil)
	if err != nil {
		return nil, err
	}
	return f.Result()
}

// Refusals are the failures that one call has met, and that no cache remembers. Each concerns a segment, a version in it, or one batch.
type Refusals map[batchName]error

// wholeSegment and wholeVersion are in the place of a batch's index.
const wholeSegment, wholeVersion = -1, -2

func (f Refusals) note(name batchName, err error) error {
	if f != nil && (errors.Is(err, ErrUnsound) || errors.Is(err, store.ErrGivenUp)) {
		f[name] = err
	}
	return err
}

// A Found is an outcome for which all is done that may have to wait: its segment has been read, and its batch verified. What is left takes only a core.
type Found struct {
	reader *Reader
	status store.Status
	// These are only for a result.
	card  *receipt.Card
	batch verifiedBatch
}

// Find makes no call for a request that is open or has failed. refused is for a call that goes on past withheld results, and may be nil.
func (r *Reader) Find(ctx context.Context, status store.Status, refused Refusals) (_ Found, err error) {
	f := Found{reader: r, status: status}
	if status.State != store.Open && status.Failure == "" {
		err = f.findBatch(ctx, refused)
	}
	return f, err
}

// HasLeaf reports whether the outcome is a result that HasLeaf.
func (f Found) HasLeaf() bool { return f.batch.segment != nil && !f.batch.Format1 }

func (f *Found) findBatch(ctx context.Context, refused Refusals) (err error) {
	r, status, h := f.reader, f.status, f.status.Header
	segment, version := batchName{segment: status.Segment, index: wholeSegment}, batchName{status.Segment, wholeVersion, h.Model}
	if err := cmp.Or(refused[segment], refused[version]); err != nil {
		return err
	}
	if isPlaceOnly(status) { // the segment may have come back, and the caller then asks again
		_, err := r.segment(ctx, h.Key.Tenant, status.Segment)
		return refused.note(segment, cmp.Or(err, fmt.Errorf("segment %d: %w", status.Segment, ErrMisplaced)))
	}
	f.card, err = r.Catalog.Card(ctx, h.Model)
	if errors.Is(err, catalog.ErrForged) {
		return refused.note(version, fmt.Errorf("segment %d %w: %w", status.Segment, ErrUnsound, err))
	}
	if err != nil {
		return err
	}
	s, err := r.segment(ctx, h.Key.Tenant, status.Segment)
	if err != nil {
		return refused.note(segment, err)
	}
	row, err := s.Find(h.Key)
	if errors.Is(err, store.ErrExpired) {
		return err
	}
	if row == nil || row.Failure != "" || row.Header != h {
		return f.misplaced()
	}
	batch := batchName{s.Number, row.Batch, h.Model}
	if err := refused[batch]; err != nil {
		return err
	}
	f.batch, err = r.verified(ctx, s, row, f.card)
	return refused.note(batch, err)
}

// Result checks that the verified batch holds the request's row.
func (f Found) Result() (*Result, error) {
	h, b := f.status.Header, f.batch
	if b.segment == nil {
		return nil, f.misplaced()
	}
	row, _ := b.Find(h.Key)
	if row == nil || row.Header != h || !row.In(b.tree) {
		return nil, f.misplaced()
	}
	if row.Line == 0 { // or one job's lines would push out all that live callers are about to ask for
		f.reader.released.note(f.status, b.segment)
	}
	return &Result{Card: f.card, Proof: b.seal(), ProofHash: b.proofHash(), row: row, batch: b}, nil
}

func (f Found) misplaced() error {
	f.reader.withheld.Add(1)
	return fmt.Errorf("row %d of segment %d %w", f.status.Row, f.status.Segment, ErrMisplaced)
}

// A batchName is a batch as some result names it.
type batchName struct {
	segment uint64
	index   int
	model   store.Digest
}

// A verifiedBatch is the tree of a batch for which its segment's seal has been verified.
type verifiedBatch struct {
	*segment
	tree *receipt.Tree
}

// verified returns a result's batch. A new in-line segment waits for no turn: there are few of those, and each is verified once.
//
// For any other, verified lets go of the segment while it waits, and so must its caller. Reading is quicker than
// verifying, so the calls for old results would otherwise queue here, each with a segment that the cache has let go.
func (r *Reader) verified(ctx context.Context, s *segment, row *body.Row, card *receipt.Card) (verifiedBatch, error) {
	name, key := batchName{s.Number, row.Batch, row.Header.Model}, row.Header.Key
	if tree, done := s.trees.Load(name); done {
		return verifiedBatch{s, tree.(*receipt.Tree)}, nil
	}
	if r.inLine(s.Number) != nil {
		return r.verifyBatch(s, name, key, card)
	}
	return r.verifying.Do(ctx, key.Tenant, name, func(ctx context.Context) (verifiedBatch, error) {
		r.verifiers <- struct{}{}
		if s := r.inMemory(ctx, name.segment); s != nil {
			defer func() { <-r.verifiers }()
			return r.verifyBatch(s, name, key, card)
		}
		<-r.verifiers // or a few slow reads would stop all verifying
		return r.readAndVerify(ctx, name, key, card)
	})
}

// readAndVerify is for a segment that has left the cache meanwhile. It waits only for others that must be read from the same place.
func (r *Reader) readAndVerify(ctx context.Context, name batchName, key store.Key, card *receipt.Card) (b verifiedBatch, _ error) {
	_, err := r.inEitherQueue(ctx, func(q *queue) (*segment, error) {
		q.rereaders <- struct{}{}
		defer func() { <-q.rereaders }()
		s, err := r.readIn(ctx, q, name.segment)
		if err == nil {
			b, err = r.verifyBatch(s, name, key, card)
		}
		return s, err
	})
	return b, err
}

func (r *Reader) verifyBatch(s *segment, name batchName, key store.Key, card *receipt.Card) (verifiedBatch, error) {
	tree, err := r.verify(s, key, card)
	if err != nil {
		r.withheld.Add(1)
		r.segments.Remove(s.Number) // another store may have a sound copy
		return verifiedBatch{}, fmt.Errorf("segment %d %w: %w", s.Number, ErrUnsound, err)
	}
	s.trees.Store(name, tree)
	return verifiedBatch{s, tree}, nil
}

// verify checks the seal once for all the batches of its stack, since they have one statement.
func (r *Reader) verify(s *segment, key store.Key, card *receipt.Card) (*receipt.Tree, error) {
	s.verifying.Lock()
	defer s.verifying.Unlock()
	row, err := s.Find(key)
	if row == nil {
		return nil, cmp.Or(err, ErrMisplaced)
	}
	tree, err := s.Tree(row, card)
	if err != nil {
		return nil, err
	}
	statement, err := tree.Statement()
	if this := (proved{statement, s.proofHash()}); err == nil && s.proved != this {
		if err = r.VerifySeal(statement, s.seal()); err == nil {
			s.proved = this
		}
	}
	return tree, err
}
