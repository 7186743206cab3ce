package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// committed is all that an incarnation had committed at some moment.
type committed struct {
	archive.Inventory
	Incarnation incarnation.Record
}

var inventoryCall = cluster.Method[builtin.None, committed]{Path: "/peer/inventory", Callers: storesAndAdmin, MaxReply: 64 << 20}

// inventory returns all that had been committed when it was called.
func (n *node) inventory(ctx context.Context, _ builtin.None) (committed, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (c committed, err error) {
		if c.Incarnation, err = n.standing(); err != nil {
			return c, err
		}
		if _, err := s.Get(ctx, headKey); err != nil {
			return c, err
		}
		c.Inventory, err = localInventory(ctx, s)
		return c, err
	})
}

// join makes this store a voter in a cluster that has a quorum without it.
func (n *node) join(ctx context.Context, donor cluster.Peer) error {
	start := time.Now()
	// The bulk of the archive first, so that the seed is fresh when it is used.
	if err := n.catchUpWith(ctx, donor); err != nil {
		return err
	}
	n.power.Lock()
	if n.etcd.Load() != nil {
		n.power.Unlock()
		return nil
	}
	ticket := n.claim()
	n.power.Unlock()

	seed, err := n.download(ctx, donor, seedRequest{Addr: n.config.Addr})
	if err != nil {
		return err
	}
	defer seed.Discard()
	if err := n.catchUpWith(ctx, donor); err != nil {
		return err
	}

	n.power.Lock()
	defer n.power.Unlock()
	if !n.gate.Open(ticket) {
		return errOvertaken
	}
	if err := n.disk.Install(seed); err != nil {
		return err
	}
	n.log.Info("caught up", "from", donor.Name, "seconds", time.Since(start).Seconds())
	n.metrics.recoveries.WithLabelValues("joined").Inc()
	return n.turnOn(store.Head{})
}

// catchUpWith returns once the archive holds all that the donor knows to be committed.
func (n *node) catchUpWith(ctx context.Context, donor cluster.Peer) error {
	select {
	case <-n.keeper.replayed:
	case <-ctx.Done():
		return ctx.Err()
	}
	had, _ := n.archive.Head()
	was := n.incarnation()
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	inventory, err := inventoryCall.Call(asking, n.peers(), donor, &builtin.None{})
	if err != nil {
		return err
	}
	if err := n.adopt(ctx, donor, *inventory); err != nil {
		return err
	}
	if was == inventory.Incarnation && had.Number > inventory.Head.Number {
		return n.keeper.diverge()
	}
	// The keeper goes on regardless. Giving up lets the operator see how far it is.
	waiting, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err = n.keeper.awaitAll(waiting, *inventory); errors.Is(err, context.DeadlineExceeded) {
		has, _ := n.archive.Head()
		return fmt.Errorf("copying the archive: %d of %d segments", has.Number, inventory.Head.Number)
	}
	return err
}

const seedPath = "/peer/seed"

// A seedRequest asks for etcd's database: from a store with a quorum, for one that joins at Addr or
// for a backup; or from a store that is frozen under Ticket, in a round that begins an incarnation.
type seedRequest struct {
	Addr   string
	Ticket recovery.Ticket
}

func (n *node) download(ctx context.Context, donor cluster.Peer, request seedRequest) (*replica.Seed, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	body, _, err := requestSeed(ctx, n.peers(), donor, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return n.disk.Download(body)
}

// requestSeed returns a donor's database, and the stamp of its incarnation.
func requestSeed(ctx context.Context, dialer cluster.Dialer, donor cluster.Peer, request seedRequest) (_ io.ReadCloser, stamp string, _ error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+donor.Addr+seedPath, bytes.NewReader(cluster.Marshal(request)))
	if err != nil {
		return nil, "", err
	}
	response, err := dialer.Client(donor).Do(r)
	if err != nil {
		return nil, "", err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return nil, "", fmt.Errorf("%s: %s", donor.Name, bytes.TrimSpace(reason))
	}
	return response.Body, response.Header.Get(builtin.IncarnationHeader), nil
}

// serveSeed goes through a file, so that a slow reader holds no lock of etcd's.
func (n *node) serveSeed(w http.ResponseWriter, r *http.Request) {
	caller := cluster.Caller(r)
	if !slices.Contains(storesAndAdmin, caller.Role) {
		http.Error(w, cluster.ErrForbidden.Message, http.StatusForbidden)
		return
	}
	f, err := os.CreateTemp(n.config.Data, "etcd.copy-")
	var size int64
	if err == nil {
		defer f.Close()
		os.Remove(f.Name())
		if err = n.writeSeed(r, caller.Name, f); err == nil {
			size, err = f.Seek(0, io.SeekCurrent)
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10)) // so that the reader notices a cut
	sent, _ := io.Copy(w, io.NewSectionReader(f, 0, size))
	cluster.BytesSent.Add(sent)
}

func (n *node) writeSeed(r *http.Request, name string, w io.Writer) error {
	var request seedRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<10))
	if err := errors.Join(err, cluster.Unmarshal(body, &request)); err != nil {
		return err
	}
	if request.Ticket != 0 {
		n.power.Lock()
		defer n.power.Unlock()
		if !n.gate.Holds(request.Ticket) {
			return errOvertaken
		}
		return n.disk.CopyDatabase(w)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
	defer cancel()
	_, err = withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (none builtin.None, _ error) {
		if request.Addr != "" {
			if err := s.Locate(ctx, cluster.Peer{Name: name, Addr: request.Addr}); err != nil {
				return none, err
			}
		}
		// The barrier. The joiner's etcd is off, so this entry is committed by a
		// majority without it, and comes after every entry that it ever acknowledged.
		if _, err := s.Put(ctx, epochKey, name); err != nil {
			return none, err
		}
		if err := n.compareDigests(ctx, s); err != nil {
			return none, err
		}
		return none, s.CopyDatabase(w)
	})
	return err
}

// shutOut returns once this store's etcd sends nothing more to a replaced store's old
// address. If the old machine wakes it is then deaf, and can neither acknowledge nor lead.
func (n *node) shutOut(ctx context.Context, successor cluster.Peer) error {
	ctx = context.WithoutCancel(ctx)
	n.power.Lock()
	defer n.power.Unlock()
	for start := time.Now(); n.etcd.Load() != nil; cluster.Sleep(ctx, 100*time.Millisecond) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		_, err := withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (builtin.None, error) {
			return builtin.None{}, s.Locate(ctx, successor)
		})
		if cancel(); err == nil {
			break
		}
		if time.Since(start) > 3*time.Second {
			n.turnOff() // it has no quorum to lose, and starts with the new address
		}
	}
	return nil
}
