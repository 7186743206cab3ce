//go:build linux

// Package inline measures a target latency of one second through every way in, on both kinds of storage. It judges no time.
package inline

import (
	"bytes"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var seconds = flag.Int("seconds", 0, "for how long each way is measured; by default, nothing runs")

func TestMain(m *testing.M) { e2e.Main(m) }

func TestEveryWayIn(t *testing.T) {
	if *seconds == 0 {
		t.Skip("give -seconds 20 -v, on idle processors")
	}
	t.Run("built-in stores", func(t *testing.T) { measure(t, "--stores 3") })
	t.Run("PostgreSQL and S3", func(t *testing.T) { measure(t, e2e.StartStorage(t).Flags(t, "inline")) })
}

// measure has Go's client keep a version busy, so that every call waits for a convoy as it would at a real counter.
func measure(t *testing.T, storage string) {
	collector := e2e.FreeAddr()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+collector)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "200")
	n := e2e.StartNetworkOn(t, storage)
	python := e2e.InstallPackage(t, n.Dir)
	n.Run(t, 0, nil, "model generate m.onnx --layers 3 --width 64 --requests claims.jsonl --count 1")
	var published struct{ Commitment receipt.Digest }
	n.Run(t, 0, &published, "model publish m.onnx --name fraud --dir cluster")
	n.Run(t, 0, nil, "model activate fraud", published.Commitment, "--target-latency 1s --dir cluster")
	e2e.Check(t, os.WriteFile(n.Path("ways.py"), e2e.Must(os.ReadFile("testdata/ways.py")), 0o600))

	load := n.Command(t.Context(), "load m.onnx --name fraud --dir cluster --rate 100 --burst 1 --warm-up 5s --traces", collector, "--duration", time.Duration(*seconds)*time.Second)
	var report bytes.Buffer
	load.Args, load.Stdout = load.Args[:len(load.Args)-1], &report // as text, and not as JSON
	e2e.Check(t, load.Start())
	ways := python(t, "ways.py", published.Commitment.String(), flag.Lookup("seconds").Value.String())
	if err := load.Wait(); err != nil {
		t.Error(err)
	}
	t.Logf("\n%s\nGo's client:\n%s", ways, &report)
}
