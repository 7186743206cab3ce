package member

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// No harm to a file can make a running store part from the others, so here they only say that it has.
func TestDigestsAreDecidedByAMajority(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		others                  [2]state.Digest // added to the digest of store 1
		knock                   *KnockReply     // nil if the call fails
		confirmed, off, damaged bool
	}{
		{[2]state.Digest{0, 1}, &KnockReply{}, true, false, false},
		{[2]state.Digest{1, 2}, &KnockReply{}, false, false, false},
		{[2]state.Digest{1, 1}, &KnockReply{}, false, true, true},
		// The others have gone back, or may have. So store 1 may hold the only copy of some promises.
		{[2]state.Digest{1, 1}, &KnockReply{Lacking: true, Stop: state.Stop{Reason: "they went back"}}, false, true, false},
		{[2]state.Digest{1, 1}, nil, false, true, false},
	} {
		dir := t.TempDir()
		must(deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute}))
		load := func(name string) (*cluster.Config, *rpc.Credentials) {
			config := must(cluster.LoadConfig(filepath.Join(dir, name, "node.json")))
			credentials := must(rpc.LoadCredentials(config))
			t.Cleanup(credentials.Close)
			return config, credentials
		}
		config, credentials := load("store-1")
		m := &Member{Config: Config{Peers: must(peers.Open(config, credentials))}}
		disk := must(voter.OpenDisk(config, 1, 0, slog.New(slog.DiscardHandler)))
		v := must(disk.Start(0, func(context.Context, int) (net.Conn, error) { return nil, os.ErrClosed }))
		for i, name := range []string{"store-2", "store-3"} {
			config, credentials := load(name)
			mux := http.NewServeMux()
			DigestCall.Handle(mux, func(ctx context.Context, _ pki.Identity, index *uint64) (*state.Digest, error) {
				digest, err := v.Machine().Digest(ctx, *index)
				digest += c.others[i]
				return &digest, err
			})
			if c.knock != nil {
				KnockCall.Handle(mux, func(context.Context, pki.Identity, *Knock) (*KnockReply, error) { return c.knock, nil })
			}
			go credentials.Serve(t.Context(), must(net.Listen("tcp", config.Listen)), mux)
		}
		err := m.CompareDigests(t.Context(), v)
		off := v.Err() != nil
		v.Stop()
		_, _, lost := disk.Position()
		if (err == nil) != c.confirmed || off != c.off || (lost != nil) != c.damaged {
			t.Errorf("with the others at %v and the reply %+v, the comparison gives %v, and the log %v", c.others, c.knock, err, lost)
		}
	}
}
