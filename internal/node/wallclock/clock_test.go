package wallclock_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type aMinuteAhead struct{}

func (aMinuteAhead) Time(context.Context) (time.Time, error) { return time.Now().Add(time.Minute), nil }

type right struct{}

func (right) Time(context.Context) (time.Time, error) { return time.Now(), nil }

func TestAnOnlyGatewayOutvotesItsDatabasesClock(t *testing.T) {
	dir := t.TempDir()
	unused := &cluster.External{Database: "postgres://127.0.0.1/claims", Blobs: "s3://claims?endpoint=http://127.0.0.1"}
	must(deploy.Init(dir, deploy.Plan{Gateways: 1, Provers: 1, Deadline: time.Minute, External: unused, Found: func(*cluster.Config) error { return nil }}))
	gateway := must(cluster.LoadConfig(filepath.Join(dir, "gateway-1", cluster.ConfigFile)))
	scheduler := must(cluster.LoadConfig(filepath.Join(dir, "scheduler-1", cluster.ConfigFile)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go must(rpc.LoadCredentials(scheduler)).Serve(ctx, must(net.Listen("tcp", scheduler.Listen)), http.NewServeMux())

	clock := wallclock.New(gateway, must(rpc.LoadCredentials(gateway)), slog.New(slog.DiscardHandler))
	clock.Consult(aMinuteAhead{}, right{})
	go clock.Run(ctx)
	now, err := clock.Now(ctx)
	for err != nil && process.Sleep(ctx, 100*time.Millisecond) {
		now, err = clock.Now(ctx)
	}
	if err != nil || time.Until(now) > wallclock.MaxSkew {
		t.Errorf("the time is %v: %v", now, err)
	}
}

// The database is a minute ahead, and so are the schedulers that are listed as true. A scheduler that is not listed is down.
func TestTheSchedulersSettleATieOfTheLastGatewayAndTheDatabase(t *testing.T) {
	for name, c := range map[string]struct {
		ahead   []bool
		bucket  wallclock.Source
		trusted bool
	}{
		"both agree with the gateway":            {[]bool{false, false}, aMinuteAhead{}, true},
		"one agrees with each":                   {[]bool{false, true}, right{}, false},
		"the one that agrees may share its host": {[]bool{false}, aMinuteAhead{}, false},
		"that one and the bucket agree":          {[]bool{false}, right{}, true},
		"only the bucket agrees":                 {nil, right{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			unused := &cluster.External{Database: "postgres://127.0.0.1/claims", Blobs: "s3://claims?endpoint=http://127.0.0.1"}
			must(deploy.Init(dir, deploy.Plan{Gateways: 2, Provers: 1, Deadline: time.Minute, External: unused, Found: func(*cluster.Config) error { return nil }}))
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for i, ahead := range c.ahead {
				scheduler := must(cluster.LoadConfig(filepath.Join(dir, fmt.Sprint("scheduler-", i+1), cluster.ConfigFile)))
				if ahead {
					scheduler.WallClock = func() time.Time { return must(aMinuteAhead{}.Time(ctx)) }
				}
				go must(rpc.LoadCredentials(scheduler)).Serve(ctx, must(net.Listen("tcp", scheduler.Listen)), http.NewServeMux())
			}
			gateway := must(cluster.LoadConfig(filepath.Join(dir, "gateway-1", cluster.ConfigFile)))
			clock := wallclock.New(gateway, must(rpc.LoadCredentials(gateway)), slog.New(slog.DiscardHandler))
			clock.Consult(aMinuteAhead{}, c.bucket)
			go clock.Run(ctx)
			now, err := clock.Now(ctx)
			for c.trusted && err != nil && process.Sleep(ctx, 100*time.Millisecond) {
				now, err = clock.Now(ctx)
			}
			if (err == nil) != c.trusted || time.Until(now) > wallclock.MaxSkew {
				t.Errorf("the time is %v: %v", now, err)
			}
		})
	}
}
