package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// Running stores are a store.Ledger and its store.Blobs.
type Running struct {
	credentials *rpc.Credentials
	client      *builtin.Client
}

// NewRunning makes no call.
func NewRunning(admin *cluster.Config, credentials *rpc.Credentials) Running {
	return Running{credentials, builtin.NewClient(admin, credentials)}
}

// backupPatience outlasts an election among the stores.
const backupPatience = 15 * time.Second

// Contents asks another store if one's snapshot is cut short or damaged.
func (r Running) Contents(ctx context.Context) (c *store.Contents, err error) {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < backupPatience; process.Sleep(ctx, 200*time.Millisecond) {
		for _, peer := range r.credentials.Stores() {
			switch c, err = r.contentsOf(ctx, peer); {
			case err != nil:
			case c.Sealed: // they lack all that the cluster has confirmed since
				return nil, voter.ErrSealed
			case c.WentBack:
				return nil, fmt.Errorf("%w: see `sliceproof status`", store.ErrWentBack)
			default:
				return c, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: %v", store.ErrUnavailable, errors.Join(err, ctx.Err()))
}

func (r Running) contentsOf(ctx context.Context, peer cluster.Peer) (*store.Contents, error) {
	ctx, end := context.WithTimeout(ctx, 10*time.Minute) // for as many open requests as the scheduler takes
	defer end()
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	committed, err := member.InventoryCall.Call(asking, r.credentials, peer, &builtin.None{})
	if err != nil {
		return nil, err
	}
	body, stamp, err := member.RequestSnapshot(ctx, r.credentials, peer, member.SnapshotRequest{Barrier: true})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if stamp != committed.Incarnation.Stamp() {
		return nil, store.ErrNewIncarnation
	}
	c, err := state.ReadContents(body, true)
	in := committed.Incarnation
	c.Cluster, c.Incarnation = in.Cluster, store.Incarnation{Counter: in.Counter, ID: in.Value}
	return c, err
}

// StopIfLacking lets a backup remember for the cluster, even if all of the nodes' disks have gone back.
func (r Running) StopIfLacking(ctx context.Context, earlier *store.Contents) (err error) {
	knock := &member.Knock{
		Name: "a backup", Incarnation: recovery.Incarnation{Counter: earlier.Incarnation.Counter, Value: earlier.Incarnation.ID},
		Committed: recovery.Point{Branch: earlier.Branch, Promises: earlier.Promises}, Restart: earlier.Branch,
	}
	for _, peer := range r.credentials.Stores() {
		var reply *member.KnockReply
		if reply, err = member.KnockAt(ctx, r.credentials, peer, knock); err == nil && reply.Lacking {
			return reply.Stop.Err()
		} else if err == nil {
			break
		}
	}
	return err
}

// Get implements store.Blobs. The client goes on asking for what no store has, as if one were about to. So Get also asks whether all have lost it.
func (r Running) Get(ctx context.Context, item store.Blob) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if item.Number == 0 { // at once, since a running cluster deletes pieces all the time
		if err := r.loss(ctx, item); err != nil {
			return nil, err
		}
	}
	reading, end := context.WithCancel(ctx)
	defer end()
	loss := make(chan error, 1)
	go func() {
		defer end()
		defer close(loss)
		for process.Sleep(reading, 500*time.Millisecond) {
			if err := r.loss(reading, item); err != nil {
				loss <- err
				return
			}
		}
	}()
	data, err := r.read(reading, item)
	if end(); err != nil {
		return nil, cmp.Or(<-loss, err)
	}
	return data, nil
}

// loss returns nil unless every store says that it lacks an item.
func (r Running) loss(ctx context.Context, item store.Blob) error {
	if item.Number == 0 && r.client.HasLost(ctx, item.Hash) {
		return &rpc.Error{Code: store.MissingCode, Message: "no store has it"}
	} else if item.Number == 0 {
		return nil
	} else if lost := r.client.LostBody(ctx, item.Number); lost != nil {
		return lost
	}
	return nil
}

func (r Running) read(ctx context.Context, item store.Blob) ([]byte, error) {
	if item.Number == 0 {
		return r.client.Blob(ctx, item.Hash)
	}
	data, err := r.client.EncodedSegment(ctx, item.Number)
	if errors.Is(err, store.ErrColdLost) {
		if remains, unread := r.client.Remains(ctx, item.Number); unread == nil {
			return nil, remains.Lost(err)
		}
	}
	return data, err
}

// CheckGatewaysOff succeeds only if each gateway's host says that it is not running, since one that is silent may be cut off.
func CheckGatewaysOff(ctx context.Context, admin *cluster.Config, credentials *rpc.Credentials) error {
	return onEach(admin.Gateways, func(gateway cluster.Peer) error {
		ctx, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		if _, err := rpc.PingCall.Call(ctx, credentials, gateway, &struct{}{}); !isOff(err) {
			return fmt.Errorf("its %s may be running: stop it, and bring the backup up to date", gateway.Name)
		}
		return nil
	})
}

// StoresAreOff reports whether each store's host says that the store is not running, so that there is no quorum to wait for.
func StoresAreOff(ctx context.Context, admin *cluster.Config) bool {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return false
	}
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond) // a refusal takes one round trip
	defer cancel()
	running := onEach(admin.Stores, func(peer cluster.Peer) error {
		if _, err := rpc.PingCall.Call(ctx, credentials, peer, &struct{}{}); !isOff(err) {
			return store.ErrUnavailable
		}
		return nil
	})
	return running == nil && len(admin.Stores) > 0
}
