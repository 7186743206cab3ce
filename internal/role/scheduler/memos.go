package scheduler

import (
	"context"
	"errors"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// memoBytes is room for 128 of the largest memos. A small model's have 32 KiB.
const memoBytes = 128 << 20

// memos holds the keys' memos that provers have sent, for other provers. It takes only true ones, so no prover can hide
// one from the rest.
type memos struct {
	cache *cache.Cache[proof.Key, []byte]
	// checking lets false memos cost one core at most. A sender does not wait for it, since its memo takes memory meanwhile.
	checking sync.Mutex
}

var errMemosBusy = errors.New("another memo is being checked")

func newMemos() *memos { return &memos{cache: cache.New[proof.Key, []byte](memoBytes, 0)} }

// get returns nil if it has no memo for the task.
func (m *memos) get(manifest *proof.Manifest, task proof.Task) []byte {
	key, _ := manifest.Key(task) // the zero key has none
	return m.cache.Held(key)
}

func (m *memos) put(ctx context.Context, manifest *proof.Manifest, task proof.Task, memo []byte) (err error) {
	if !m.checking.TryLock() {
		return errMemosBusy
	}
	defer m.checking.Unlock()
	defer invalidOnPanic(&err)
	key, err := manifest.Key(task)
	if err == nil {
		err = key.Check(memo)
	}
	if err == nil {
		_, err = m.cache.Get(ctx, key, func(context.Context) ([]byte, int, error) { return memo, cap(memo), nil })
	}
	return err
}
