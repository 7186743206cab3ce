//go:build linux

package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// databaseFaults take the place of the stores' faults on external storage. None of them excuses a false answer.
var databaseFaults = []fault{
	{"kill-primary", storeLane, false, killPrimary},
	{"pause-primary", storeLane, false, pausePrimary},
	{"cut-off-primary", storeLane, false, cutOffPrimary},
	{"keep-deposed-primary", storeLane, true, keepDeposedPrimary},
	{"lose-standbys", storeLane, false, loseStandbys},
	{"cancel-commits", storeLane, true, cancelCommits},
	{"return-with-old-disk", storeLane, false, returnWithOldDisk},
	{"lead-with-old-disk", storeLane, true, leadWithOldDisk},
	{"lose-bucket", storeLane, false, loseBucket},
}

// perhapsFailOver lets either too little time pass for the primary to lose its lease, or enough.
func (s *scene) perhapsFailOver(standbys []string) {
	if s.rng.IntN(3) == 0 {
		s.linger(1, 8)
		return
	}
	s.awaitLeader(standbys)
	s.linger(0, 5)
}

func killPrimary(s *scene) {
	primary, standbys := s.primary()
	s.letWorkHappen()
	s.powerOff(primary)
	s.perhapsFailOver(standbys)
	s.start(primary)
}

// pausePrimary wakes a server that still takes itself for the primary, with transactions in hand.
func pausePrimary(s *scene) {
	primary, standbys := s.primary()
	s.letWorkHappen()
	s.pause(primary)
	s.perhapsFailOver(standbys)
	s.resume(primary)
}

// cutOffPrimary may leave it its gateways.
func cutOffPrimary(s *scene) {
	primary, standbys := s.primary()
	s.letWorkHappen()
	others := slices.Concat(standbys, []string{etcdHost}, [][]string{nil, s.storeClients()}[s.rng.IntN(2)])
	heal := s.partition([]string{primary}, others, lab.BothWays)
	s.perhapsFailOver(standbys)
	heal()
}

// keepDeposedPrimary freezes the primary's Patroni, so that nothing demotes it. One gateway can reach only
// that server, which goes on answering reads. The others can reach both, and must find the new primary.
func keepDeposedPrimary(s *scene) {
	primary, standbys := s.primary()
	s.letWorkHappen()
	s.suffer(history.Impaired, primary)
	s.do("freeze Patroni on "+primary, func() error { lab.SignalHost(primary, "patroni", syscall.SIGSTOP); return nil })
	heal := s.partition([]string{primary, s.shuffled(s.gateways)[0]}, standbys, lab.BothWays)
	s.awaitLeader(standbys)
	s.demandResult("beside a deposed primary")
	s.letWorkHappen()
	heal()
	s.linger(0, 4)
	s.resume(primary)
}

// loseStandbys lasts until Patroni has noticed, which is when it would turn replication off if it were not strict.
func loseStandbys(s *scene) {
	_, standbys := s.primary()
	s.letWorkHappen()
	s.powerOff(standbys...)
	s.linger(0, 8)
	s.do("expect no acceptance", func() error { return s.clients.ExpectNoAcceptance(s.ctx, "with no standby") })
	s.start(standbys...)
}

// cancelCommits cancels each wait for replication, which PostgreSQL then reports as a success. No standby
// has those commits, and the primary is then lost with them.
func cancelCommits(s *scene) {
	primary, standbys := s.primary()
	s.demandAcceptance()
	heal := s.partition([]string{primary}, standbys, lab.BothWays)
	s.do("cancel commits", func() error {
		const cancel = "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
		conn, err := pgx.Connect(s.ctx, s.database(primary).AdminURL(databaseName))
		if err != nil {
			return err
		}
		defer conn.Close(s.ctx)
		total := 0
		for end := time.Now().Add(6 * time.Second); err == nil && time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			var cancelled int
			err = conn.QueryRow(s.ctx, cancel).Scan(&cancelled)
			total += cancelled
		}
		if err == nil && total == 0 {
			return errors.New("there was no commit to cancel")
		}
		return err
	})
	s.powerOff(primary)
	heal()
	s.awaitLeader(standbys)
	s.start(primary)
}

// returnWithOldDisk brings the primary back after another has taken over. Patroni can't always make a standby of it,
// and then an administrator clones it anew, as the guide says.
func returnWithOldDisk(s *scene) {
	primary, standbys := s.primary()
	s.backUp(primary)
	s.letWorkHappen()
	s.powerOff(primary)
	s.putBack(primary, len(s.nodes[primary].copies)-1)
	leader := s.awaitLeader(standbys)
	s.start(primary)
	if !s.follows(primary, leader) {
		s.kill(primary)
		s.wipe(primary)
		s.start(primary)
	}
}

// follows reports whether a server has replayed all of the leader's log within a minute.
func (s *scene) follows(server, leader string) (does bool) {
	s.do("see whether "+server+" follows", func() error {
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		for !does && clients.Sleep(ctx, time.Second) {
			s.database(leader).Query(ctx, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = '"+server+
				"' AND state = 'streaming' AND replay_lsn = sent_lsn)", &does)
		}
		return s.ctx.Err()
	})
	return does
}

// leadWithOldDisk brings the primary back while it still has its lease. Patroni then lets it lead, and
// the standbys can't follow it. An administrator clones them anew, so the lost commits are gone from all three.
// The gateways must notice, and a go-on must bring back every result.
// Open requests and jobs would be lost for good, as the guide says, so the clients first let them all finish.
func leadWithOldDisk(s *scene) {
	defer s.clients.HoldChanges()()
	primary, standbys := s.primary()
	s.backUp(primary)
	s.demandResult("after a snapshot")
	s.letWorkHappen()
	defer s.clients.HoldSubmissions()()
	s.awaitNoOpenRequest(primary)
	s.linger(1, 1)
	s.awaitNoOpenRequest(primary)
	s.powerOff(primary)
	s.putBack(primary, len(s.nodes[primary].copies)-1)
	if s.rng.IntN(2) == 0 { // so that only the bucket remembers
		s.kill(s.storeClients()...)
		s.start(s.storeClients()...)
	}
	s.start(primary)
	s.suffer(history.Impaired, primary)

	ctx, stopReading := context.WithCancel(s.ctx)
	defer stopReading()
	go s.clients.KeepReading(ctx)
	if s.awaitLeader(s.stores) == primary {
		s.linger(2, 4)
		s.kill(standbys...)
		s.wipe(standbys...)
		s.start(standbys...)
	}
	s.primary()
	status := s.await("the cluster serves, or says that it waits", func(status clients.Status) bool {
		return status.Ready || len(status.Stores) > 0 && status.Stores[0].Phase == "waiting"
	})
	if !status.Ready {
		s.demandCommand("the database goes on", "store", "go-on", "--dir", s.clients.Dir, "--accept-loss")
	}
}

func (s *scene) awaitNoOpenRequest(primary string) {
	s.do("await that no request is open", func() error {
		return s.clients.Demand(s.ctx, history.Recovery, "every request is decided", func(ctx context.Context) error {
			conn, err := pgx.Connect(ctx, s.database(primary).AdminURL(databaseName))
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return conn.QueryRow(ctx, "SELECT WHERE NOT EXISTS (SELECT FROM sliceproof.open_requests UNION ALL SELECT FROM sliceproof.jobs WHERE open)").Scan()
		})
	})
}

func loseBucket(s *scene) {
	s.letWorkHappen()
	var undo func()
	if s.rng.IntN(3) == 0 {
		s.pause(bucketHost)
		undo = func() { s.resume(bucketHost) }
	} else {
		undo = s.anyCut(s.some(s.storeClients(), len(s.storeClients())), []string{bucketHost})
	}
	s.linger(3, 20)
	undo()
}

// stallBucket keeps the scheduler from the bucket, and then everybody, for longer than a deadline each.
func stallBucket(s *scene) {
	heal := s.partition([]string{s.scheduler()}, []string{bucketHost}, lab.BothWays)
	s.linger(s.deadline.Seconds(), s.deadline.Seconds())
	s.demandResult("with the scheduler cut off from the bucket")
	heal()
	s.demandAcceptance()
	s.pause(bucketHost)
	s.outlastRequests()
	s.resume(bucketHost)
}

// slowDatabase makes each commit take about 300 ms. The dials can't reach PostgreSQL, so the primary's senders
// and the standbys' receivers run in turn and never together, which allows one confirmation a cycle.
func slowDatabase(s *scene) {
	primary, standbys := s.primary()
	s.letWorkHappen()
	senders, receivers := lab.Find(primary, "walsender"), slices.Concat(lab.Find(standbys[0], "walreceiver"), lab.Find(standbys[1], "walreceiver"))
	signal := func(pids []int, signal syscall.Signal) {
		for _, pid := range pids {
			syscall.Kill(pid, signal) // it may have ended already
		}
	}
	s.suffer(history.Slowed, s.stores...)
	ctx, stop := context.WithCancel(s.ctx)
	var slowing sync.WaitGroup
	s.do("slow the commits down", func() error {
		if len(senders) != 2 || len(receivers) != 2 {
			return errors.New("the processes that replicate were not found")
		}
		slowing.Go(func() {
			for ctx.Err() == nil {
				signal(receivers, syscall.SIGSTOP)
				signal(senders, syscall.SIGCONT)
				time.Sleep(260 * time.Millisecond)
				signal(senders, syscall.SIGSTOP)
				signal(receivers, syscall.SIGCONT)
				time.Sleep(40 * time.Millisecond)
			}
			signal(senders, syscall.SIGCONT)
		})
		return nil
	})
	s.linger(2, 2)
	s.do("expect definite answers", func() error { return s.clients.ExpectAnswers(s.ctx, "with commits of 300 ms", 2*s.deadline) })
	s.demandResult("with slow commits")
	stop()
	slowing.Wait()
}
