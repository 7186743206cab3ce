package external

import (
	"context"
	"maps"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (s *ledger) Tokens(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	if restrictions := changes.Restrictions(); !restrictions.Empty() {
		return s.restrict(ctx, changes)
	}
	return s.changeTokens(ctx, changes)
}

func (s *ledger) changeTokens(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	if changes.Empty() {
		return s.lookAtTokens(ctx)
	}
	var saved []store.Tokens
	var all *store.Tokens
	err := s.change(ctx, func(t *txn) {
		var changed bool
		if all, changed = t.mergeTokens(saved, changes); changed {
			t.Changes++
		}
	}, readTokens(&saved))
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Revoke implements store.Store. The bucket has marked the change by then, so a database that comes back without it serves nobody.
func (s *ledger) Revoke(ctx context.Context, entries map[string]bool) error {
	_, err := s.Tokens(ctx, store.Tokens{Revoked: entries})
	return err
}

func (s *ledger) lookAtTokens(ctx context.Context) (*store.Tokens, error) {
	var sighted sightedTokens
	if err := s.look(ctx, onlyRead, sighted.read); err != nil {
		return nil, err
	}
	shared, err := s.wholeTokens(ctx, sighted)
	if err != nil {
		return nil, err
	}
	var own store.Tokens
	own.Merge(shared)
	return &own, nil
}

// sightedTokens are what a transaction learns of the tokens. Years of them are many megabytes, and every node asks three times a second.
type sightedTokens struct {
	version string         // which differs after any write, and is empty before the first
	few     []store.Tokens // their record, unless it is long
}

func (t *sightedTokens) read(b batch) {
	readValue(&t.version, `SELECT concat_ws(' ', xmin, ctid, length(record)) FROM tokens`)(b)
	readRecords(&t.few, `SELECT record FROM tokens WHERE length(record) < 65536`)(b)
}

// wholeTokens returns those that were sighted, or later ones. The caller must not change them.
func (s *ledger) wholeTokens(ctx context.Context, t sightedTokens) (store.Tokens, error) {
	if len(t.few) > 0 || t.version == "" {
		return append(t.few, store.Tokens{})[0], nil
	}
	tokens, err := s.tokens.Get(ctx, t.version, func(ctx context.Context) (all store.Tokens, size int, err error) {
		var record []byte // which is decoded outside the transaction, since others share that
		if err = s.look(ctx, onlyRead, readValue(&record, `SELECT record FROM tokens`)); err == nil {
			_, err = store.CutGeneration(record, &all)
		}
		return all, 1, err
	})
	if err != nil {
		err = store.Unavailable(err)
	}
	return tokens, err
}

// readTokens gives one record, or none before the first change.
func readTokens(into *[]store.Tokens) read { return readRecords(into, `SELECT record FROM tokens`) }

func (t *txn) mergeTokens(saved []store.Tokens, changes store.Tokens) (_ *store.Tokens, changed bool) {
	var all store.Tokens
	for _, record := range saved {
		all.Merge(record)
	}
	changes.Issued = changes.Beyond(all).Issued // of two with one key the first stands
	before := maps.Clone(all.Limits)
	if changed = all.Merge(changes); changed {
		for tenant, limits := range before {
			if all.Limits[tenant].Serial != limits.Serial { // so that a later backup is seen to follow one that has these
				t.noteChange(store.LimitsChange(tenant, limits.Serial))
			}
		}
		t.Queue(`INSERT INTO tokens (record) VALUES ($1) ON CONFLICT (one) DO UPDATE SET record = $1`, codec.Marshal(all))
		t.fill("tokens")
	}
	return &all, changed
}
