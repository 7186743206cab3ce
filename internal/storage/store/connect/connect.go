// Package connect opens whichever store a cluster has, for a command or for the life of a node. It promises that its callers need not know
// which. It imports the clients of both, and neither's server.
package connect

import (
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
)

// Store returns a client, and the function that closes it. It makes no call.
func Store(config *cluster.Config, credentials *rpc.Credentials) (_ store.Store, close func(), _ error) {
	if config.External == nil {
		return builtin.NewClient(config, credentials), func() {}, nil
	}
	s, err := external.Open(config)
	if err != nil {
		return nil, nil, err
	}
	return s, s.Close, nil
}
