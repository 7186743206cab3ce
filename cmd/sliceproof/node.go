package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/prover"
	schedulernode "github.com/sliceproof/sliceproof/internal/role/scheduler/node"
	"github.com/sliceproof/sliceproof/internal/role/sealer"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/server"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

func init() {
	commands = append(commands, &struct {
		Node nodeCmd `cmd:"" group:"operators" help:"Run one node until interrupted. cluster.json has each node's command."`
	}{})
}

type nodeCmd struct {
	Config string `required:"" type:"path" help:"The node's node.json."`
	// Faults shows what the network does beside provers that stall or cheat, and gains nothing in service. It is off because such a
	// prover wastes time, and is banned. Turn it on for drills and benchmarks. See journal/untrusted-provers.md.
	Faults   string     `placeholder:"stall=0.005,hold=120s,corrupt=0.01,replay=0.01,lie=0.01" help:"For drills: a prover's chances of misbehaving."`
	LogLevel slog.Level `default:"info" env:"SLICEPROOF_LOG_LEVEL" help:"debug, info, warn or error."`
	// Profile shows where the processor's time goes. It is off because it leaves files and takes some time itself, which was not
	// measured. Turn it on to look for a cost, as journal/earlier-performance.md did.
	Profile string `placeholder:"FILE" help:"Write a CPU profile of the whole run, at a clean stop."`

	Addr           string        `env:"SLICEPROOF_ADDR" placeholder:"HOST:PORT" help:"For a replica: where the other provers reach this one."`
	Zone           string        `env:"SLICEPROOF_ZONE" help:"The node's zone, in place of that in node.json."`
	MetricsListen  string        `env:"SLICEPROOF_METRICS_LISTEN" placeholder:"[HOST]:PORT" help:"Where to serve /metrics, /livez and /readyz, in plain HTTP."`
	Data           string        `type:"path" placeholder:"DIR" help:"The data folder, in place of that in node.json."`
	Notice         time.Duration `env:"SLICEPROOF_NOTICE" placeholder:"D" help:"The time from SIGTERM in which the node must exit, from 5s to 30s. Default: 15s for a prover, and 30s for the others."`
	MaxProverCores *int          `placeholder:"N" help:"For a scheduler: the most cores that your autoscaler will buy, in place of that in node.json. 0 counts only the present provers."`
	PublicCert     string        `and:"public" type:"path" placeholder:"FILE" help:"For a gateway: its public certificate, from another authority."`
	PublicKey      string        `and:"public" type:"path" placeholder:"FILE" help:"That certificate's key."`
}

func (c *nodeCmd) Run(ctx context.Context, con *console) error {
	log := con.neverBlock().Logger(c.LogLevel)
	config, err := daemon.Outwait(ctx, log, func() (*cluster.Config, error) { return cluster.LoadOwnConfig(c.Config) })
	if err != nil || config == nil {
		return err
	}
	if c.Faults != "" && config.Role != cluster.Prover {
		return usageError(errors.New("only a prover takes --faults"))
	}
	if config.Role != cluster.Store && len(config.Schedulers) == 0 {
		log.Error("node.json lists no scheduler, so nothing will be proved: run 'sliceproof store migrate', and use the node.json that it writes")
	}
	config.MetricsListen, config.Data = cmp.Or(c.MetricsListen, config.MetricsListen), cmp.Or(c.Data, config.Data)
	if config.Notice = c.Notice; c.Notice != 0 && (c.Notice < daemon.LeastNotice || c.Notice > daemon.MostNotice) {
		return usageError(fmt.Errorf("--notice must be from %v to %v", daemon.LeastNotice, daemon.MostNotice))
	}
	if c.MaxProverCores != nil {
		if config.Role != cluster.Scheduler || *c.MaxProverCores < 0 {
			return usageError(errors.New("only a scheduler takes --max-prover-cores, and it can't be negative"))
		}
		config.MaxProverCores = *c.MaxProverCores
	}
	config.Zone = cmp.Or(c.Zone, config.Zone)
	config.PublicCert, config.PublicKey = cmp.Or(c.PublicCert, config.PublicCert), cmp.Or(c.PublicKey, config.PublicKey)
	if config.Name == cluster.Replica {
		host, port, err := net.SplitHostPort(c.Addr)
		if err != nil {
			return usageError(fmt.Errorf("a replica needs --addr HOST:PORT: %w", err))
		}
		// A pod's address is put in brackets, whether it is IPv6 or not.
		config.Addr, config.Listen = net.JoinHostPort(host, port), deploy.BindAddr(c.Addr)
	}
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	log = log.With("node", config.Name)
	if config.Role != cluster.Store && !cpu.AVX2 {
		log.Warn(slowKernels)
	}
	switch config.Role {
	case cluster.Store:
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(server.HeapLimit)
		}
		process.RelaxTimers()
		return server.Run(ctx, config, log)
	case cluster.Gateway:
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(limit.HeapBytes)
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(300) // the live heap is small, and each request makes 60 KB of garbage
		}
		process.RelaxTimers()
		return gateway.Run(ctx, config, log)
	case cluster.Scheduler:
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(schedulernode.HeapBytes)
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(300) // the live heap is small, and every proof passes through it
		}
		process.RelaxTimers()
		return schedulernode.Run(ctx, config, log)
	case cluster.Sealer:
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(sealer.HeapBytes)
		}
		return sealer.Run(ctx, config, debug.SetMemoryLimit(-1), log) // which only reads the limit
	case cluster.Prover:
		faults, err := prover.ParseFaults(c.Faults)
		if err != nil {
			return usageError(fmt.Errorf("--faults: %w", err))
		}
		if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 { // GOMEMLIMIT, which by itself can't see the arenas
			config.MemoryMiB = cmp.Or(config.MemoryMiB, uint32(min(max(limit>>20, 1), math.MaxUint32)))
		}
		prover.WatchNetwork()
		defer prover.BoundMemory(config)()
		return prover.Run(ctx, config, faults, log)
	}
	return fmt.Errorf("%s: %q is not a role that a node can have", c.Config, config.Role)
}
