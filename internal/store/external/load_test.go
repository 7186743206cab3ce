//go:build linux

package external_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
)

// An operator may run a restore again after it has succeeded, while the gateways are running.
func TestASecondRestoreUndoesNoSwitch(t *testing.T) {
	t.Parallel()
	s, ctx := open(t, found(t, shared.Primary)), t.Context()
	old, later := store.Digest{1}, store.Digest{2}
	var backup store.Contents
	backup.Catalog.Published = map[string][]store.Digest{"fraud": {old, later}}
	backup.Catalog.Active = map[string]store.Version{"fraud": {Model: old, Since: 1}}
	restore := func() error { return s.Load(ctx, &backup, func(int, int) {}) }
	check(restore())
	check(restore())

	check(s.Activate(ctx, "fraud", later, "a switch"))
	if err := restore(); err == nil || must(s.Catalog(ctx)).Active["fraud"].Model != later {
		t.Errorf("the restore brought the old version back: %v", err)
	}
}
