package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// SnapshotPath is where ServeSnapshot answers.
const SnapshotPath = "/peer/snapshot"

// A SnapshotRequest asks a store for its state. With no field set, it asks for whatever that has applied.
type SnapshotRequest struct {
	// Barrier asks a store with a quorum to commit a new entry first. That is for a join, or a backup.
	Barrier bool
	// Generations are those of a store that joins. The majority that commits the entry must have the same, or they
	// may yet count the joiner's old machine.
	Generations recovery.Generations
	// Nonce asks a store that a recovery has frozen under it. Tail then asks for the log's unapplied entries too.
	Nonce recovery.Nonce
	Tail  bool `cbor:",omitempty"`
	// From asks a store to pass the request on to another, which the caller can't reach.
	From *int `cbor:",omitempty"`
}

// RequestSnapshot returns a donor's state, which checks itself, and the stamp of its incarnation.
func RequestSnapshot(
	ctx context.Context, dialer rpc.Dialer, donor cluster.Peer, request SnapshotRequest,
) (_ io.ReadCloser, stamp string, _ error) {
	body := bytes.NewReader(codec.Marshal(request))
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+donor.Addr+SnapshotPath, body)
	if err != nil {
		return nil, "", err
	}
	response, err := dialer.Client(donor).Do(r)
	if err != nil {
		return nil, "", err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		refusal := rpc.Error{Message: response.Status}
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
		codec.Unmarshal(reason, &refusal) // or else the status must do
		return nil, "", fmt.Errorf("%s: %w", donor.Name, &refusal)
	}
	return response.Body, response.Header.Get(builtin.IncarnationHeader), nil
}

// download has load make a seed of a donor's state.
func (m *Member) download(ctx context.Context, donor cluster.Peer, request SnapshotRequest, load func(io.Reader) (*voter.Seed, error)) (*voter.Seed, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	body, _, err := RequestSnapshot(ctx, m.Peers, donor, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return load(body)
}

func (m *Member) ServeSnapshot(w http.ResponseWriter, r *http.Request) {
	if !slices.Contains(peers.StoresAndAdmin, rpc.Caller(r).Role) {
		rpc.Refuse(w, rpc.ErrForbidden)
		return
	}
	var request SnapshotRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<10))
	out := &snapshotWriter{w: w}
	switch err = errors.Join(err, codec.Unmarshal(body, &request)); {
	case err != nil:
	case request.From != nil:
		err = m.relay(r.Context(), out, request)
	case request.Nonce != 0:
		err = m.writeFrozen(out, request)
	case request.Barrier && rpc.Caller(r).Role == cluster.Store && request.Generations != m.Peers.Generations():
		err = recovery.ErrUntold
	case request.Barrier:
		err = m.writeAfterBarrier(r.Context(), out)
	default:
		err = m.writeApplied(r.Context(), out)
	}
	if err != nil && !out.begun { // otherwise the reader finds the snapshot cut short
		rpc.Refuse(w, err)
	}
}

func (m *Member) relay(ctx context.Context, out io.Writer, request SnapshotRequest) error {
	from := *request.From
	if request.From = nil; from < 0 || from >= m.Peers.Count || !m.Peers.Answers(from) {
		return errors.New("this store can't reach that one either")
	}
	body, _, err := RequestSnapshot(ctx, m.Peers, m.Peers.Stores()[from], request)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(out, body)
	return err
}

func (m *Member) writeFrozen(out *snapshotWriter, request SnapshotRequest) error {
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if !m.gate.Holds(request.Nonce) {
		return ErrOvertaken
	}
	return m.Disk.WriteSnapshot(out, request.Tail)
}

func (m *Member) writeAfterBarrier(ctx context.Context, out *snapshotWriter) error {
	_, err := WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (none builtin.None, _ error) {
		// The joiner's voter is off, so this entry is committed by a majority
		// without it, and comes after every entry that it ever acknowledged.
		// It leaves the epoch alone, or a store that kept failing to join would have every
		// Commit refused. The joiner changes the epoch when it settles.
		if err := v.Drain(ctx); err != nil {
			return none, err
		}
		if err := m.CompareDigests(ctx, v); err != nil {
			return none, err
		}
		return none, out.copy(ctx, v)
	})
	return err
}

// writeApplied sends the state to a follower that is behind. That follower can't confirm a digest, and there may
// be no majority without it. So the copy is withheld only if a majority disagrees with this store's state.
func (m *Member) writeApplied(ctx context.Context, out *snapshotWriter) error {
	v := m.running.Load()
	return v.Use(ctx, func(ctx context.Context) error {
		if err := m.CompareDigests(ctx, v); err != nil && !errors.Is(err, errNoAgreement) {
			return err
		}
		return out.copy(ctx, v)
	})
}

type snapshotWriter struct {
	w     http.ResponseWriter
	begun bool
}

func (s *snapshotWriter) Write(p []byte) (int, error) {
	s.begun = true
	// A reader that has stalled must not keep the voter from stopping.
	http.NewResponseController(s.w).SetWriteDeadline(time.Now().Add(20 * time.Second))
	n, err := s.w.Write(p)
	rpc.BytesSent.Add(int64(n))
	return n, err
}

// copy writes a running voter's state, until ctx ends.
func (s *snapshotWriter) copy(ctx context.Context, v *voter.Voter) error {
	_, err := voter.Read(v, func(view *state.View) (builtin.None, error) {
		return builtin.None{}, view.WriteSnapshot(untilDone{ctx, s})
	})
	return err
}

type untilDone struct {
	ctx context.Context
	w   io.Writer
}

func (u untilDone) Write(p []byte) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	return u.w.Write(p)
}
