// Package peers is what one store knows of the stores as a whole: where they are, what they last
// reported, and whether its own incarnation is still theirs.
//
// It promises that every call made through a Set carries the store's incarnation. It imports packages incarnation,
// recovery, checksummed, builtin, rpc and cluster.
package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// Who may make the calls between stores.
var (
	StoresOnly     = []cluster.Role{cluster.Store}
	StoresAndAdmin = []cluster.Role{cluster.Store, cluster.Admin}
)

// ReportCall is answered in any incarnation.
var ReportCall = rpc.Method[builtin.None, recovery.Report]{Path: "/peer/report", Callers: StoresAndAdmin}

var (
	errNoIncarnation = errors.New("this store is empty or has been restored, and is not yet in an incarnation")
	errUnconfirmed   = errors.New("since it started, this store has not heard that a majority are in its incarnation")
	errLeftOut       = errors.New("the cluster has gone on without this store")
	errAlone         = errors.New("the caller has not met this store's incarnation before, and no majority confirms it")
	errGoneBack      = errors.New("the caller has met a later incarnation, and not every store confirms this one: " +
		"start them all, or if this history is the one to keep, delete the gateway's data/last-incarnation and restart it")
)

// A Set is safe for concurrent use. It is a rpc.Dialer.
type Set struct {
	// Self is this store's index among the stores, and Count their number.
	Self, Count int

	credentials *rpc.Credentials
	data        string
	saving      sync.Mutex // held to write the record

	mu      sync.Mutex
	record  incarnation.Record
	reports []*recovery.Report // of the last survey; replaced, never changed in place
	// newest is the highest counter that any store has reported since this one entered its incarnation.
	newest uint64
	// confirmed says that this process has entered the incarnation, or seen a majority in it.
	confirmed bool
	// seenVoting has the latest generation of each store that has told this process that it votes.
	seenVoting recovery.Generations
}

// Open reads the store's incarnation, which is the zero one if there is no sound record.
func Open(config *cluster.Config, credentials *rpc.Credentials) (*Set, error) {
	s := &Set{Self: config.StoreIndex(config.Name), Count: len(config.Stores), credentials: credentials, data: config.Data}
	if s.Self < 0 || s.Count > recovery.MaxStores || config.Cluster == "" {
		return nil, fmt.Errorf("%s must be one of at most %d stores of a named cluster", config.Name, recovery.MaxStores)
	}
	var err error
	s.record, err = incarnation.Load(config.Data)
	_, noMarker := os.Stat(filepath.Join(config.Data, cluster.FoundingMarker))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && noMarker == nil:
		s.record = incarnation.First(config.Cluster)
		err = s.record.Save(config.Data)
	case missing && !errors.Is(noMarker, fs.ErrNotExist):
		err = noMarker
	case missing || errors.Is(err, checksummed.ErrDamaged):
		s.record, err = incarnation.Record{Cluster: config.Cluster}, nil
	case err == nil && s.record.Cluster != config.Cluster:
		err = fmt.Errorf("%s holds the data of another cluster", config.Data)
	}
	return s, err
}

// Stores returns all the stores, this one included, in their fixed order.
func (s *Set) Stores() []cluster.Peer { return s.credentials.Stores() }

// Majority is the size of a quorum.
func (s *Set) Majority() int { return recovery.Majority(s.Count) }

func (s *Set) Client(to cluster.Peer) *http.Client {
	return incarnation.Dialer{Dialer: s.credentials, Current: s.Incarnation}.Client(to)
}

// Incarnation returns the store's own.
func (s *Set) Incarnation() incarnation.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

// Enter durably moves the store into an incarnation that a majority have begun, or are beginning.
func (s *Set) Enter(record incarnation.Record) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := record.Save(s.data); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.record, s.newest, s.confirmed = record, record.Counter, true
	return nil
}

// RepairRecord writes the record again if it has been damaged while the store ran, and returns the damage that it
// found.
func (s *Set) RepairRecord() (damage error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	record := s.Incarnation()
	saved, err := incarnation.Load(s.data)
	if err == nil && saved != record {
		err = errors.New("the disk has the record of an incarnation that the store failed to enter")
	}
	if err != nil && record.Counter > 0 {
		return errors.Join(err, record.Save(s.data))
	}
	return nil
}

// LeftOut reports whether some store has been seen in a later incarnation.
func (s *Set) LeftOut() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record.Counter < s.newest
}

// Standing returns the store's incarnation, and an error unless that is the cluster's as far as the store
// knows. Until then its archive may hold outcomes that have been undone, so it must give no answer from it.
func (s *Set) Standing() (incarnation.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch census := recovery.CensusOf(s.reports); {
	case !s.record.Begun():
		return s.record, errNoIncarnation
	case s.record.Counter < s.newest:
		return s.record, errLeftOut
	case census.Split && census.Newest.Counter == s.record.Counter: // the survey may be older than the record
		return s.record, recovery.ErrSplit
	case !s.confirmed:
		return s.record, errUnconfirmed
	}
	return s.record, nil
}

// Confirm returns nil once a majority, asked now, say that they are in an incarnation. The last survey won't do, since
// it may be from before a pause.
//
// All must say so if the caller has met another whose counter, lastMet, is no lower. A restore onto empty hosts, by
// a clock that is behind, can lower the counter, but a store that was left out and one that has been rolled back are a majority too.
func (s *Set) Confirm(ctx context.Context, in recovery.Incarnation, lastMet uint64) error {
	needed, refusal := s.Majority(), errAlone
	if lastMet >= in.Counter {
		needed, refusal = s.Count, errGoneBack
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	agrees := make(chan bool, s.Count)
	for i, peer := range s.Stores() {
		go func() {
			if i == s.Self {
				agrees <- true
				return
			}
			report, err := ReportCall.Call(ctx, s, peer, &builtin.None{})
			agrees <- err == nil && report.Incarnation == in
		}()
	}
	agreed := 0
	for range s.Count {
		if <-agrees {
			agreed++
		}
		if agreed == needed {
			return nil
		}
	}
	return refusal
}

// ConfirmOwn is Confirm for this store's incarnation, and any majority.
func (s *Set) ConfirmOwn(ctx context.Context) error {
	if in, err := s.Standing(); err != nil || s.Confirm(ctx, in.Incarnation, 0) != nil {
		return cmp.Or(err, errors.New("no majority confirms that this store is in the cluster's incarnation"))
	}
	return nil
}

// surveyTime is how long another store's report is waited for.
const surveyTime = 2 * time.Second

// Ask collects every store's report, nil for those that don't answer. own is asked last. It also says whose hosts
// refused the call, as they do for a store that has stopped.
func (s *Set) Ask(ctx context.Context, own func() recovery.Report) (reports []*recovery.Report, stopped recovery.Set) {
	reports, failures := s.askOthers(ctx)
	reports[s.Self] = new(own())
	for i, err := range failures {
		if errors.Is(err, syscall.ECONNREFUSED) {
			stopped |= 1 << i
		}
	}
	return reports, stopped
}

func (s *Set) askOthers(ctx context.Context) ([]*recovery.Report, []error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	reports, failures := make([]*recovery.Report, s.Count), make([]error, s.Count)
	var wg sync.WaitGroup
	for i, peer := range s.Stores() {
		if i != s.Self {
			wg.Go(func() {
				if reports[i], failures[i] = ReportCall.Call(ctx, s, peer, &builtin.None{}); reports[i] != nil {
					s.noteVoting(i, peer, reports[i])
					s.tellOfReplacements(ctx, peer, reports[i].Generations)
				}
			})
		}
	}
	wg.Wait()
	return reports, failures
}

// Survey is Ask, and keeps what it learns.
func (s *Set) Survey(ctx context.Context, own func() recovery.Report) []*recovery.Report {
	reports, _ := s.Ask(ctx, own)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.reports, s.newest = reports, max(s.newest, recovery.CensusOf(reports).Newest.Counter)
	s.confirmed = s.confirmed || recovery.Confirms(reports, s.record.Incarnation)
	return reports
}

// Reports returns the last survey, or nil before the first.
func (s *Set) Reports() []*recovery.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reports
}

// Answers reports whether a store answered the last survey, or there has been none.
func (s *Set) Answers(store int) bool {
	reports := s.Reports()
	return reports == nil || reports[store] != nil
}

// Answering lists the other stores that answered the last survey. turn rotates the list, to spread the load.
func (s *Set) Answering(turn int) (answering []cluster.Peer) {
	stores := s.Stores()
	for step := range stores {
		i := (turn + step) % s.Count
		if i != s.Self && s.Answers(i) {
			answering = append(answering, stores[i])
		}
	}
	return answering
}

// AnsweringNow is Answering by a survey of its own.
func (s *Set) AnsweringNow(ctx context.Context) (answering []cluster.Peer) {
	reports, _ := s.askOthers(ctx)
	for i, report := range reports {
		if report != nil {
			answering = append(answering, s.Stores()[i])
		}
	}
	return answering
}
