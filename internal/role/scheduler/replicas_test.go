package scheduler_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// enrol takes one more name with the replicas' token.
func (r *rig) enrol() *rpc.Credentials {
	credentials := must(rpc.LoadCredentials(r.Config(cluster.Replica)))
	r.Cleanup(credentials.Close)
	r.eventually("a replica has enrolled", func() bool {
		_, err := credentials.Enrol(r.Context(), pki.NewKey())
		return err == nil
	})
	return credentials
}

// post calls the scheduler with a body that is said to have so many bytes, and returns the status, or 0.
func (r *rig) post(ctx context.Context, from *rpc.Credentials, path string, body io.Reader, length int64) int {
	to := r.Config("scheduler-1").Self()
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.Addr+path, body))
	request.ContentLength = length
	response, err := from.Client(to).Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestCallsWithNoBodiesHoldUpNoDownload(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	var replica *rpc.Credentials
	for range 128 {
		replica = r.enrol()
		never, sender := io.Pipe()
		defer sender.Close()
		go r.post(t.Context(), replica, proverapi.FileCall.Path, never, 100)
	}
	r.eventually("all those calls are open", func() bool { return r.candidates["scheduler-1"].OpenCalls() == 128 })
	term := r.leader()

	// The scheduler would wait two minutes for those bodies.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := proverapi.FileCall.Call(ctx, r.Credentials("prover-1"), r.Config("scheduler-1").Self(), &proverapi.FileRef{})
	if _, answered := errors.AsType[*rpc.Error](err); !answered {
		t.Error("a prover's call for a file:", err)
	}
	if r.leader() != term || r.candidates["scheduler-1"].OpenCalls() < 128 {
		t.Error("it was answered only once those calls, or the term, had ended")
	}
	if status := r.post(ctx, replica, proverapi.FileCall.Path, bytes.NewReader(make([]byte, 1000)), 1000); status != http.StatusRequestEntityTooLarge {
		t.Error("a body that is too long was left to wait in memory:", status)
	}
}

func TestReplicasThatHoldAllTheirBytesKeepOutNoOtherProver(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	replica, to := r.enrol(), r.Config("scheduler-1").Self()
	release := r.candidates["scheduler-1"].FillReplicasBudgets()
	for _, path := range []string{proverapi.PollCall.Path, proverapi.InputCall.Path} {
		if status := r.post(t.Context(), replica, path, bytes.NewReader([]byte{0xa0}), 1); status != http.StatusTooManyRequests {
			t.Error(path, status)
		}
	}
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	release()
	if _, err := proverapi.PollCall.Call(t.Context(), replica, to, &proverapi.Poll{}); err != nil {
		t.Error("once there is room:", err)
	}
}

// All the replicas that are allowed arrive at once, and fetch a version. Then all are replaced, as in an upgrade. A few
// more may then have to wait for their turns.
func TestAsManyHonestReplicasAsAreAllowedAreServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	to := r.Config("scheduler-1").Self()
	r.accept(1) // so that the version is in use
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for generation, count := range []int{cluster.DefaultMaxReplicas, cluster.DefaultMaxReplicas, 4} {
		var replicas []*rpc.Credentials
		for range count {
			replicas = append(replicas, r.enrol())
		}
		var wg sync.WaitGroup
		for _, replica := range replicas {
			wg.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					_, err := proverapi.PollCall.Call(ctx, replica, to, &proverapi.Poll{})
					if err == nil {
						_, err = proverapi.FileCall.Call(ctx, replica, to, &proverapi.FileRef{Model: r.commitment, Compiled: true})
					}
					if err == nil {
						return
					}
					if generation < 2 && strings.Contains(err.Error(), http.StatusText(http.StatusTooManyRequests)) {
						t.Error(err)
					}
				}
				t.Error("a replica was never served")
			})
		}
		wg.Wait()
		for _, replica := range replicas {
			replica.Close()
		}
	}
}
