package audit

// This file checks the outcomes of one segment against its entry in the log, its batches and its seal.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// readRows returns the outcomes that can be read, and adds to the findings why the others can't.
func readRows(b *body.Body, f *findings) (all []*body.Row, _ error) {
	for _, tenant := range b.Tenants {
		rows, err := b.Rows(tenant)
		if errors.Is(err, keyring.ErrErased) {
			f.keyless = append(f.keyless, tenant)
		} else if errors.Is(err, store.ErrExpired) {
			f.expired = true
		} else if err != nil {
			return nil, fmt.Errorf("the outcomes of %q: %w", tenant, err)
		}
		for i := range rows {
			all = append(all, &rows[i])
		}
	}
	return all, nil
}

// checkWithoutCards ties the entry in a segment's header to the seal and the leaves in its body, and each failure to its leaf.
// In format 1 the entry is computed from those.
func checkWithoutCards(b *body.Body, rows []*body.Row) error {
	if slices.Contains(b.Tenants, "") { // which is the owner of the notices
		return errors.New("it has an outcome of no tenant")
	}
	if b.Twin() {
		if err := checkTwin(b.Segment); err != nil {
			return err
		}
	}
	proof, err := b.Proof()
	if err != nil {
		return err
	}
	var seal receipt.Digest
	if proof != nil {
		seal = sha256.Sum256(proof)
	}
	if !b.Format1 && (b.Seal != seal && !b.Expired() || b.Root != b.Leaves().Root()) {
		return errors.New("its entry in the log is not that of its seal and its outcomes")
	}
	for _, row := range rows {
		if row.Failure != "" {
			if err := checkLeaf(b, row, nil); err != nil {
				return err
			}
		} else if err := row.Entry().Check(); err != nil {
			return fmt.Errorf("request %q of %q: %w", row.Header.Key.ID, row.Header.Key.Tenant, err)
		}
	}
	return b.Mismatch
}

// checkTwin ties all that a twin lists to its tree, which is not computed from that list.
func checkTwin(s *store.Segment) error {
	if len(s.Notices) > 0 || len(s.Dense) > sparse.Size {
		return errors.New("it is said to be of release 0.1.0, and has a notice or too many leaves")
	}
	logged := make(map[store.Digest]bool, len(s.Dense))
	for _, leaf := range s.Dense {
		logged[leaf] = true
	}
	if slices.ContainsFunc(s.Outcomes, func(o store.Outcome) bool { return !logged[o.Leaf] }) {
		return errors.New("it has an outcome that is not in the log")
	}
	return nil
}

// checkLeaf ties an outcome to its leaf. A failure needs no tree.
func checkLeaf(b *body.Body, row *body.Row, tree *receipt.Tree) error {
	if key := row.Header.Key; !b.Format1 && tlog.RecordHash(row.Record(tree)) != row.Leaf {
		return fmt.Errorf("the log has another outcome for request %q of %q", key.ID, key.Tenant)
	}
	return nil
}

// byBatch groups the results among some outcomes by the batches, and the models, that they name.
func byBatch(rows []*body.Row) (batches [][]*body.Row) {
	type name struct {
		batch int
		model receipt.Digest
	}
	places := map[name]int{}
	for _, row := range rows {
		if row.Failure != "" {
			continue
		}
		n := name{row.Batch, row.Header.Model}
		if _, known := places[n]; !known {
			places[n], batches = len(batches), append(batches, nil)
		}
		batches[places[n]] = append(batches[places[n]], row)
	}
	return batches
}

// checkBatch requires each result to have its own row of the batch, and its leaf. Unless seals is nil it also verifies the seal,
// which is then all that verifying each result's receipt would do. seals has the verdicts so far on the segment's.
func (r reader) checkBatch(ctx context.Context, b *body.Body, results []*body.Row, seals map[receipt.Statement]error) (*receipt.Card, error) {
	model := results[0].Header.Model
	if seals != nil {
		if err := r.approve(model); err != nil {
			return nil, err
		}
	}
	card, err := r.card(ctx, model)
	if err != nil {
		return nil, fmt.Errorf("the card of %v: %w", receipt.Digest(model), err)
	}
	if b.Twin() && card.Format > 1 { // or a new cluster could keep a log whose leaves name no owners
		return nil, errors.New("it is said to be of release 0.1.0, and has results of a later one")
	}
	tree, err := b.Tree(results[0], card)
	if err != nil {
		return nil, err
	}
	for _, row := range results {
		key := row.Header.Key
		if !row.In(tree) {
			return nil, fmt.Errorf("row %d is not request %q of %q", row.Row, key.ID, key.Tenant)
		}
		if len(row.Output) != receipt.Width(card.Outputs) {
			return nil, errors.New("an output does not fit its model")
		}
		if err := checkLeaf(b, row, tree); err != nil {
			return nil, err
		}
	}
	if seals == nil {
		return card, nil
	}
	statement, err := tree.Statement()
	if err != nil {
		return nil, err
	}
	if _, done := seals[statement]; !done {
		proof, _ := b.Proof() // without which there would be no tree
		seals[statement] = statement.Verify(proof)
	}
	return card, seals[statement]
}
