package builtin

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
)

// readings is a request that counts how often it is encoded.
type readings struct{ atomic.Int32 }

func (r *readings) MarshalCBOR() ([]byte, error) { return codec.Marshal(r.Add(1)), nil }

// An attempt can outlive ask, whose caller is by then free to change the request.
func TestNoAttemptReadsTheRequest(t *testing.T) {
	dir := t.TempDir()
	_, laidOut := deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute})
	config, err := cluster.LoadConfig(filepath.Join(dir, "gateway-1", "node.json"))
	if err := errors.Join(laidOut, err); err != nil {
		t.Fatal(err)
	}
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var request readings
	_, err = ask(ctx, NewClient(config, credentials), rpc.Method[readings, None]{Path: "/"}, &request, quick)
	if !errors.Is(err, store.ErrUnavailable) || request.Load() != 1 {
		t.Errorf("with no store running it was read %d times, and the error is %v", request.Load(), err)
	}
}
