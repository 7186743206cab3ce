package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// No harm to a file can make a running store part from the others, so here they only say that it has.
func TestDigestsAreDecidedByAMajority(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		others             [2]byte // added to the digest of store 1
		confirmed, damaged bool
	}{
		{[2]byte{0, 1}, true, false},
		{[2]byte{1, 2}, false, false},
		{[2]byte{1, 1}, false, true},
	} {
		dir := t.TempDir()
		_, err := cluster.Init(dir, cluster.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute})
		check(err)
		load := func(name string) (*cluster.Config, *cluster.Credentials) {
			config, err := cluster.LoadConfig(filepath.Join(dir, name, "node.json"))
			check(err)
			credentials, err := config.Credentials()
			check(err)
			t.Cleanup(credentials.Close)
			return config, credentials
		}
		for i, name := range []string{"store-2", "store-3"} {
			config, credentials := load(name)
			mux := http.NewServeMux()
			digestCall.Handle(mux, func(_ context.Context, _ cluster.Identity, r *digestRequest) (*replica.Digest, error) {
				r.Digest[0] += c.others[i]
				return &r.Digest, nil
			})
			listener, err := net.Listen("tcp", config.Listen)
			check(err)
			go credentials.Serve(t.Context(), listener, mux)
		}
		n := &node{count: 3, life: t.Context()}
		n.config, n.credentials = load("store-1")
		n.current.Store(&incarnation.Record{})
		disk, err := replica.OpenDisk(n.config, 1, n.credentials.Stores, slog.New(slog.DiscardHandler))
		check(err)
		s, err := disk.Start()
		check(err)
		err = n.compareDigests(t.Context(), s)
		s.Stop()
		_, _, lost := disk.Position()
		if (err == nil) != c.confirmed || (lost != nil) != c.damaged {
			t.Errorf("with the others at %v, the comparison gives %v, and the log %v", c.others, err, lost)
		}
	}
}
