package consensus

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A testMember has a disk in memory, and keeps the commands that it applies.
type testMember struct {
	node          atomic.Pointer[Node[int]]
	db            *pebble.DB
	stalled, deaf atomic.Bool
	ignores       atomic.Pointer[testMember] // whose messages are lost
	slow          atomic.Bool                // each fsync outlasts the longest first election

	mu       sync.Mutex
	applied  recovery.Position
	commands []string
}

func (m *testMember) apply(entries []Entry) (results []int, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range entries {
		m.applied = e.Position
		if e.Command != nil {
			m.commands = append(m.commands, string(e.Command))
		}
		results = append(results, len(m.commands))
	}
	return results, nil
}

// wire is a connection that fails once either end is cut off.
type wire struct {
	net.Conn
	from, to *testMember
}

func (w wire) Write(p []byte) (int, error) {
	if w.from.deaf.Load() || w.to.deaf.Load() || w.to.ignores.Load() == w.from {
		return 0, errors.New("cut off")
	}
	return w.Conn.Write(p)
}

// delayed returns a connection whose writes reach conn so much later.
func delayed(conn net.Conn, by time.Duration) net.Conn {
	type packet struct {
		data []byte
		due  time.Time
	}
	outer, inner := net.Pipe()
	packets := make(chan packet, 1<<12)
	go func() {
		io.Copy(inner, conn)
		inner.Close()
	}()
	go func() {
		defer close(packets)
		for buffer := make([]byte, 1<<16); ; {
			n, err := inner.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{slices.Clone(buffer[:n]), time.Now().Add(by)}
		}
	}()
	go func() {
		defer conn.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			conn.Write(p.data)
		}
	}()
	return outer
}

func startThree(t *testing.T) []*testMember { return startMembers(t, 3, nil) }

// startMembers takes the time that a message needs between two members, or nil.
func startMembers(t *testing.T, count int, delay func(from, to int) time.Duration) (members []*testMember) {
	for range count {
		members = append(members, &testMember{})
	}
	for i, m := range members {
		stall := errorfs.InjectorFunc(func(op errorfs.Op) error {
			for m.stalled.Load() && op.Kind == errorfs.OpFileWrite {
				time.Sleep(time.Millisecond)
			}
			if m.slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(2*electionTicks*tick + 5*tick)
			}
			return nil
		})
		m.db = must(pebble.Open("", &pebble.Options{FS: errorfs.Wrap(vfs.NewMem(), stall)}))
		m.applied = recovery.Position{Term: 1, Index: 1}
		check(SpentVote(1, i).Save(m.db))
		dial := func(_ context.Context, to int) (net.Conn, error) {
			node := members[to].node.Load()
			if node == nil {
				return nil, errStopped
			}
			near, far := net.Pipe()
			go node.Receive(far, i)
			if delay != nil {
				near = delayed(near, delay(i, to))
			}
			return wire{near, m, members[to]}, nil
		}
		m.node.Store(must(Start(Config[int]{
			Self: i, Count: count, DB: m.db, Log: must(ReadLog(m.db, m.applied)), Apply: m.apply, Dial: dial,
			Logger: slog.New(slog.DiscardHandler),
		})))
		t.Cleanup(func() {
			m.stalled.Store(false)
			m.slow.Store(false)
			m.node.Load().Stop()
			check(m.db.Close())
		})
		if delay != nil {
			time.Sleep(rand.N(tick)) // or all would tick at the same instant
		}
	}
	return members
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// commit has a member commit a command, and returns the leader.
func (m *testMember) commit(t *testing.T, command string) (leader int) {
	eventually(t, "it is committed", func() bool {
		_, err := m.node.Load().Propose(t.Context(), []byte(command))
		status := m.node.Load().Status()
		leader = status.Leader
		return err == nil && status.Led
	})
	return leader
}

func TestReadsNeedNoDisk(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	members[0].commit(t, "first")
	for _, m := range members {
		eventually(t, "all have applied it", func() bool { return m.node.Load().Sync(t.Context()) == nil })
	}
	for _, m := range members {
		m.stalled.Store(true)
	}
	go members[0].node.Load().Propose(t.Context(), []byte("second"))
	time.Sleep(2 * electionTicks * tick) // and the leader must outlast this
	for _, m := range members {
		check(m.node.Load().Sync(t.Context()))
	}
}

func TestALeaderWhoseDiskHasStalledHandsOver(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	stalled := members[0].commit(t, "first")
	members[stalled].stalled.Store(true)
	eventually(t, "another leads", func() bool { return members[(stalled+1)%3].commit(t, "more") != stalled })
}

func TestAnElectionWaitsForASlowDisksVote(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	leader := members[0].commit(t, "first")
	members[(leader+1)%3].slow.Store(true)
	members[leader].node.Load().Stop()
	members[(leader+2)%3].commit(t, "second")
}

func TestADeposedLeadersEntriesLeaveItsDisk(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	leader := members[0].commit(t, "first")
	deposed, other := members[leader], members[(leader+1)%3]
	deposed.deaf.Store(true)
	var wg sync.WaitGroup
	for range 20 {
		wg.Go(func() { deposed.node.Load().Propose(t.Context(), []byte("lost")) })
	}
	wg.Wait()
	if deposed.node.Load().Sync(t.Context()) == nil {
		t.Error("a member that is cut off reads")
	}
	other.commit(t, "second")
	deposed.deaf.Store(false)
	eventually(t, "it has caught up", func() bool { return deposed.node.Load().Sync(t.Context()) == nil })
	deposed.node.Load().Stop()

	var onDisk []string
	for _, command := range must(ReadLog(deposed.db, deposed.applied)).After(0) {
		onDisk = append(onDisk, string(command))
	}
	if want := []string{"first", "second"}; !reflect.DeepEqual(slices.Compact(deposed.commands), want) || slices.Contains(onDisk, "lost") {
		t.Errorf("it applied %q, and has %q on disk", deposed.commands, onDisk)
	}
}

func TestAMemberKeepsALogThatHasTheCopysEntry(t *testing.T) {
	t.Parallel()
	m := startThree(t)[0]
	m.commit(t, "first")
	m.mu.Lock()
	has := m.applied
	m.mu.Unlock()
	if _, halted := m.node.Load().HaltFor(has); halted {
		t.Fatal("it would give up entries that it may have acknowledged")
	}
	vote, halted := m.node.Load().HaltFor(recovery.Position{Term: has.Term, Index: has.Index + 100})
	if !halted || vote.Term < has.Term || m.node.Load().Err() == nil {
		t.Errorf("for a later copy it gives %v, %v", vote, halted)
	}
}

// A follower may find the leader silent when only its own link has failed. The other follower is the second observer.
func TestOneFollowerCannotDeposeALeader(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	leader := members[0].commit(t, "first")
	term := members[leader].node.Load().Synced().Term
	lonely := members[(leader+1)%3]
	lonely.ignores.Store(members[leader])
	eventually(t, "it has found the leader silent", func() bool { return !lonely.node.Load().Status().Led })
	time.Sleep(3 * electionTicks * tick)
	if members[leader].commit(t, "second"); members[leader].node.Load().Synced().Term != term {
		t.Error("there was an election")
	}
}

// The clock is simulated, so the times are exact. Raft alone would need over a second.
func TestASilentLeaderIsReplacedInOneElection(t *testing.T) {
	t.Parallel()
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			members := startThree(t)
			leader := members[0].commit(t, "first")
			time.Sleep(time.Second + rand.N(time.Second))
			term, began := members[leader].node.Load().Synced().Term, time.Now()
			members[leader].deaf.Store(true)
			other := members[(leader+1)%3].node.Load()
			eventually(t, "another leads", func() bool { s := other.Status(); return s.Led && s.Leader != leader })
			took := time.Since(began)
			if members[(leader+1)%3].commit(t, "second"); took > 8*tick || other.Synced().Term != term+1 {
				t.Errorf("it took %v and %d terms", took, other.Synced().Term-term)
			}
		})
	}
}

// Four votes of five elect a leader, so two candidates are enough to split the votes. The follower beside the dead leader has the longest log.
// The times are random, and a split is only rare. Followers that back any contender with a log as late as their own split 8% of these elections.
func TestSixMembersInThreeRegionsReplaceALeaderInOneElection(t *testing.T) {
	t.Parallel()
	oneWay := [3][3]time.Duration{{0, 15, 25}, {15, 0, 35}, {25, 35, 0}}
	const rounds = 200
	var times []time.Duration
	split := 0
	for range rounds {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Second) }) // for the last messages
			members := startMembers(t, 6, func(from, to int) time.Duration { return (1 + oneWay[from%3][to%3]) * time.Millisecond })
			leader := members[0].commit(t, "first")
			old, other := members[leader].node.Load(), members[(leader+1)%6].node.Load()
			for range 20 + rand.N(50) {
				go old.Propose(t.Context(), []byte("more"))
				time.Sleep(rand.N(tick / 2))
			}
			term, began := old.Synced().Term, time.Now()
			if rand.N(2) == 0 { // the last entry reaches only the leader's own region
				for i, m := range members {
					if i%3 != leader%3 {
						m.ignores.Store(members[leader])
					}
				}
				go old.Propose(t.Context(), []byte("last"))
				time.Sleep(2 * time.Millisecond)
			}
			members[leader].deaf.Store(true)
			eventually(t, "another leads", func() bool { s := other.Status(); return s.Led && s.Leader != leader })
			times = append(times, time.Since(began))
			if members[(leader+1)%6].commit(t, "second"); other.Synced().Term != term+1 {
				split++
			}
		})
	}
	slices.Sort(times)
	if t.Logf("%d split; the median took %v, and the slowest %v", split, times[rounds/2], times[rounds-1]); split > rounds/100 {
		t.Errorf("the votes were split in %d elections of %d", split, rounds)
	}
}
