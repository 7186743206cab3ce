package builtin

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// FormatCall is store.Formatted's.
var FormatCall = rpc.Method[store.Format, store.Format]{Path: "/store/format", Callers: []cluster.Role{cluster.Admin}, MaxRequest: 16, MaxReply: 16}

func (c *Client) RaiseFormat(ctx context.Context, to store.Format) (store.Format, error) {
	return value(ask(ctx, c, FormatCall, &to, quick))
}
