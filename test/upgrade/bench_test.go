package upgrade

// These two time the stop. They are tests, since they need package e2e, and run only if asked. journal/one-stop.md has the figures.

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	manyVersions = flag.String("many-versions", "", "a folder to which to write a backup of 0.2.1 with 200 prepared versions")
	stopFrom     = flag.String("stop-from", "", "a backup of 0.2.1 with an active name fraud, on which to time the stop")
)

func layOutOld(t *testing.T, storage string) *network {
	n := newNetwork(t, t.TempDir())
	n.Program = e2e.Release(t, "0.2.1")
	n.Run(t, 0, nil, "init --dir cluster --gateways 1 --provers 2 --tenants 1 --deadline 10m --base-port", e2e.Must(deploy.FreeBlock()), storage)
	return n
}

func TestMakeManyVersions(t *testing.T) {
	if *manyVersions == "" {
		t.Skip("it needs -many-versions")
	}
	n := layOutOld(t, "--stores 1")
	n.start(t)
	for i := range 200 {
		name := "fraud"
		if i >= 2 {
			name = fmt.Sprint("name-", i/2)
		}
		n.Run(t, 0, nil, "model generate m.onnx --layers 1 --inputs 4 --outputs 4 --seed", i+1)
		n.Run(t, 0, nil, "model publish m.onnx --slices 1 --exact --activate --dir cluster --name", name)
	}
	next := &e2e.Network{Dir: n.Dir, Program: e2e.NextProtocol()}
	t.Log("prepare:", process.Time(func() { next.Run(t, 0, nil, migrate, "--prepare") }))
	n.Run(t, 0, nil, "backup --dir cluster --out", *manyVersions)
}

func TestTimeTheStop(t *testing.T) {
	if *stopFrom == "" {
		t.Skip("it needs -stop-from")
	}
	for kind, flags := range map[string]func(*testing.T) string{
		"builtin":  func(t *testing.T) string { return "--stores 3 --cold " + e2e.StartBucket(t).URL() },
		"external": func(t *testing.T) string { return e2e.StartStorage(t).Flags(t, "claims") },
	} {
		t.Run(kind, func(t *testing.T) {
			n, next := layOutOld(t, flags(t)), e2e.NextProtocol()
			n.Run(t, 0, nil, "restore --dir cluster", *stopFrom)
			n.start(t)
			n.submit(t, "before?wait=600", claim("before", 1), 200)
			n.Program = next
			n.Run(t, 0, nil, migrate, "--prepare")

			var m migration
			began := time.Now()
			stopping := process.Time(func() { n.stop(t) })
			migrating := process.Time(func() { n.Run(t, 0, &m, migrate) })
			n.start(t)
			n.submit(t, "after?wait=600", claim("after", 1), 200)
			t.Logf("%d versions: stop %v, migrate %v, and %v in all until a new result", len(m.Versions), stopping, migrating, time.Since(began))
		})
	}
}
