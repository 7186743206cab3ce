package vault

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

// Release 0.2.0 recorded an erasure in the keyring alone, which a restore takes back.
func TestAnErasureThatOnlyTheKeyringHasGetsItsEntry(t *testing.T) {
	ctx, below, version := start(t)
	v, r := New(below, NoMaster), storetest.Request(0, version)
	storetest.AcceptPatiently(ctx, v, r, version)
	fail(ctx, v, r)
	must(0, v.Erase(ctx, r.Header.Key.Tenant))

	keeping, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	known := &store.Tokens{}
	v.KeepErased(keeping, func() *store.Tokens {
		if stored, err := below.Tokens(ctx, store.Tokens{}); err == nil && stored.Erased() != nil {
			known = stored
			stop()
		}
		return known
	}, slog.New(slog.DiscardHandler))
	if erased := known.Erased(); !slices.Equal(erased, []string{r.Header.Key.Tenant}) {
		t.Errorf("the tokens have %q as erased", erased)
	}
}
