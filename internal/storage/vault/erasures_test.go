package vault

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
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

// A go-on may keep the keyring, and give up the segment that it names as the erasure's notice.
func TestAnErasureWhoseNoticeWasGivenUpIsLoggedAgain(t *testing.T) {
	for _, lost := range []uint64{1, 2} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			ctx, below, version := start(t)
			v, r := New(below, NoMaster), storetest.Request(0, version)
			tenant := r.Header.Key.Tenant
			storetest.AcceptPatiently(ctx, v, r, version)
			fail(ctx, v, r)
			must(0, v.change(ctx, func(ring *keyring.Ring, master keyring.Key) store.Keyring {
				next := ring.WithoutTenant(tenant).Wrap(master)
				next.Notices = map[string]uint64{tenant: lost}
				return next
			}))
			for range 2 {
				must(0, v.eraseAgain(ctx, tenant))
			}
			if noted := must(v.StoredRing(ctx)).Record().Notices[tenant]; noted != 2 || must(v.lastNotice(ctx, tenant)) != 2 {
				t.Errorf("with segment %d lost, the keyring names %d, and the log has %d segments", lost, noted, must(v.Head(ctx)))
			}
		})
	}
}
