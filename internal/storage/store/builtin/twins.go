package builtin

// This file is a store.Converter.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Each store answers these for itself alone.
var (
	PutTwinCall = rpc.Method[[]byte, None]{Path: "/store/twin", Callers: []cluster.Role{cluster.Admin}, MaxRequest: 2 * store.MaxSegment}
	PurgeCall   = rpc.Method[None, None]{Path: "/store/purge", Callers: []cluster.Role{cluster.Admin}, MaxRequest: 16}
)

// PutTwin waits for a majority until ctx ends, since stores that have just started may stop voting for a moment.
func (c *Client) PutTwin(ctx context.Context, twin []byte) error {
	for {
		if _, err := onEach(ctx, c, PutTwinCall, &twin); err == nil || !process.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func (c *Client) Purge(ctx context.Context) ([]string, error) {
	return onEach(ctx, c, PurgeCall, &None{})
}

// onEach makes a call to every store, and again for as long as one says that it is busy. It returns those that failed, which must be
// a minority, each with any reason that it gave.
func onEach[Request any](ctx context.Context, c *Client, m rpc.Method[Request, None], request *Request) (failed []string, _ error) {
	stores := c.credentials.Stores()
	failed, errs := make([]string, len(stores)), make([]error, len(stores))
	var calls sync.WaitGroup
	for i, peer := range stores {
		calls.Go(func() {
			for errs[i] = store.ErrBusy; errors.Is(errs[i], store.ErrBusy); {
				_, errs[i] = m.Call(ctx, c.fence, peer, request)
			}
			if errs[i] != nil {
				failed[i] = peer.Name
			}
			if refusal, answers := errors.AsType[*rpc.Error](errs[i]); answers {
				failed[i] += " (" + refusal.Message + ")"
			}
		})
	}
	calls.Wait()
	if failed = slices.DeleteFunc(failed, func(name string) bool { return name == "" }); 2*len(failed) >= len(stores) {
		return failed, store.Unavailable(errors.Join(errs...))
	}
	return failed, nil
}
