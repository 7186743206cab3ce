package audit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
)

// rekeyed stores have their ring under a new master key, once an audit has begun.
type rekeyed struct {
	*logtest.History
	master keyring.Key
	asked  atomic.Bool
}

func (r *rekeyed) Keyring(context.Context, store.Keyring) (store.Keyring, error) {
	if !r.asked.Swap(true) {
		return store.Keyring{}, nil
	}
	return r.Ring.Wrap(r.master), nil
}

func TestAMasterKeyThatIsReplacedMeanwhileIsNoFinding(t *testing.T) {
	for arrives, want := range map[time.Duration]error{time.Second: nil, time.Hour: ErrUnreachable} {
		synctest.Test(t, func(t *testing.T) {
			stores, began := &rekeyed{History: hourly(3), master: keyring.NewKey()}, time.Now()
			masters := func() []keyring.Key {
				if time.Since(began) < arrives {
					return []keyring.Key{keyring.NoMaster}
				}
				return []keyring.Key{stores.master}
			}
			r, err := Log{Source: stores, Last: stores.Size(), Masters: masters}.Audit(t.Context(), Options{})
			if !errors.Is(err, want) || err == nil && (r.ProblemCount > 0 || r.Failed != 3) {
				t.Errorf("with the new key after %v: %+v, %v", arrives, r, err)
			}
		})
	}
}
