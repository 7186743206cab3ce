package sealers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

const (
	// An attempt gets a copy on another sealer once it has taken lateFactor times the usual time, and lateSlack more.
	lateFactor, lateSlack = 2, 200 * time.Millisecond
	// An attempt is given up after firstLimit, in case it hangs on the only sealer. The limit doubles, in case it is only slow.
	firstLimit = 30 * time.Second
	// The pause after a failure doubles up to maxPause.
	firstPause, maxPause = 25 * time.Millisecond, 5 * time.Second
)

// Do calls attempt with one sealer after another, and with two at once if one is late or silent. It returns the first success, and how
// long that attempt took. A task has the lane of ctx, and goes in the order of since. If ctx ends first, the error also has the last failure.
func Do[T any](ctx context.Context, p *Pool, since time.Time, attempt func(context.Context, cluster.Peer) (T, error)) (T, time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		running []*sealer
		failed  *sealer
		failure error
		queued  *waiter
		got     <-chan *sealer

		ends         = make(chan end[T], 2)
		next         = time.After(0) // when to ask for another slot
		limit, pause = firstLimit, firstPause
	)
	withdraw := func() {
		if queued != nil {
			p.withdraw(queued)
		}
		queued, got = nil, nil
	}
	defer withdraw()
	for beats := time.Tick(pulse.Every / 2); ; {
		select {
		case <-beats:
			if len(running) == 1 && queued == nil && p.suspected(running[0]) {
				next = time.After(0)
			}
		case <-next:
			var busy *sealer
			if len(running) > 0 {
				busy = running[0]
			}
			queued = p.ask(service.LaneOf(ctx), since, busy, failed)
			got = queued.got
		case s := <-got:
			queued, got = nil, nil
			if running = append(running, s); len(running) == 1 {
				next = time.After(p.patience(service.LaneOf(ctx)))
			}
			go func(limit time.Duration) { ends <- try(ctx, p, s, limit, attempt) }(limit)
		case e := <-ends:
			if e.err == nil {
				return e.result, e.took, nil
			}
			if e.took >= limit {
				limit *= 2
			}
			withdraw()
			running, failed, failure = slices.DeleteFunc(running, func(s *sealer) bool { return s == e.sealer }), e.sealer, e.err
			next, pause = time.After(pause), min(2*pause, maxPause)
		case <-ctx.Done():
			return *new(T), 0, errors.Join(ctx.Err(), failure)
		}
	}
}

// An end is what came of one attempt.
type end[T any] struct {
	sealer *sealer
	result T
	err    error
	took   time.Duration
}

func try[T any](ctx context.Context, p *Pool, s *sealer, limit time.Duration, attempt func(context.Context, cluster.Peer) (T, error)) end[T] {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	e := end[T]{sealer: s}
	e.result, e.err = attempt(ctx, s.Peer)
	e.took = time.Since(began)
	p.release(s, service.LaneOf(ctx), e.took, e.err == nil)
	return e
}
