package body

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/sliceproof/sliceproof/receipt"
)

// openFormat1 reads a segment of release 0.1.0. Its outcomes have their whole headers, and its payload is one receipt.Batch.
func (b *Body) openFormat1() {
	batch, malformed := receipt.ParseBatch(b.Payload)
	build := func(card *receipt.Card) (*receipt.Tree, error) {
		if malformed != nil {
			return nil, malformed
		}
		return batch.Tree(card), nil
	}
	if malformed == nil {
		b.Proof = whole(bytes.Clone(batch.Proof)) // so that one who reads it slowly doesn't hold the whole payload
	}
	byTenant := map[string][]Row{}
	for i, o := range b.Outcomes {
		r, tenant := Row{Outcome: o, Index: i}, o.Header.Key.Tenant
		if o.Failure == "" && b.batches == nil {
			b.batches = []*lazyTree{{model: o.Header.Model, build: build}}
		}
		var e receipt.Entry
		if o.Failure == "" && malformed == nil && uint(o.Row) < uint(len(batch.Entries)) {
			e = batch.Entries[o.Row]
			r.Output, r.secret = e.Output, batch.Secret(tenant)
		}
		if h := o.Header; o.Failure == "" && (e.Tenant != tenant || e.ID != h.Key.ID || e.InputCommitment != h.InputCommitment) {
			b.Mismatch = cmp.Or(b.Mismatch, malformed, fmt.Errorf("row %d is not request %q of %q", o.Row, h.Key.ID, tenant))
		}
		if byTenant[tenant] == nil {
			b.addTenant(tenant, func() ([]Row, error) { return byTenant[tenant], nil })
		}
		byTenant[tenant] = append(byTenant[tenant], r)
	}
}
