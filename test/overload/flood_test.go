package overload

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var floodTime = flag.Duration("flood", 0, "how long each flood lasts; these tests are timed, so make test skips them")

const usualDeadline = 90 * time.Second

// A flood is a cluster whose one gateway is also its scheduler. Its first tenant is polite, and the rest are not.
type flood struct {
	*e2e.Network
	t       *testing.T
	ctx     context.Context
	url     string
	pins    client.Pins
	claims  map[string]*receipt.Request // by model
	workers sync.WaitGroup
	ids     atomic.Int64

	mu      sync.Mutex
	answers map[string]int
}

func startFlood(t *testing.T, deadline time.Duration) *flood {
	if *floodTime == 0 {
		t.Skip("needs -flood; see make check-floods")
	}
	n := &e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}}
	n.Run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 3 --tenants 40 --base-port", e2e.Must(deploy.FreeBlock()), "--deadline", deadline)
	n.Rig = &rig.Rig{Layout: e2e.Must(deploy.Load(n.Path("cluster"))), ProverCores: 2}
	t.Cleanup(func() { n.Close() })
	n.StartAll(t)
	f := &flood{
		Network: n, t: t, url: n.Layout.Gateways[0],
		pins: client.Pins{}, claims: map[string]*receipt.Request{}, answers: map[string]int{},
	}
	f.publish("fraud", "--layers 3 --width 16")
	return f
}

func (f *flood) publish(name, shape string) {
	var published struct{ Commitment receipt.Digest }
	f.Run(f.t, 0, nil, "model generate m.onnx --requests m.json --count 1", shape, "--seed", len(f.pins))
	f.Run(f.t, 0, &published, "model publish m.onnx --dir cluster --slices 2 --name", name)
	f.Run(f.t, 0, nil, "model activate --dir cluster", name, published.Commitment)
	claim := e2e.Must(receipt.ParseRequest(f.Read("m.json")))
	claim.ID, claim.Model = "", name
	f.pins[name], f.claims[name] = []receipt.Digest{published.Commitment}, claim
}

// repeat has so many goroutines call do until the flood ends, and counts its answers.
func (f *flood) repeat(what string, goroutines int, pause time.Duration, do func() any) {
	for range goroutines {
		f.workers.Go(func() {
			for f.ctx.Err() == nil {
				answer := do()
				f.mu.Lock()
				f.answers[fmt.Sprint(what, ": ", answer)]++
				f.mu.Unlock()
				time.Sleep(pause)
			}
		})
	}
}

// send makes a call as a tenant. A * in the path becomes a new ID.
func (f *flood) send(tenant int, line string, body []byte, headers ...string) any {
	method, path, _ := strings.Cut(strings.Replace(line, "*", fmt.Sprint("id", f.ids.Add(1)), 1), " ")
	request := e2e.Must(http.NewRequestWithContext(f.ctx, method, f.url+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+f.Layout.Tenants[fmt.Sprintf("insurer-%02d", tenant)])
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := f.HTTP.Do(request)
	if err != nil {
		return "no answer"
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// stranger sends bytes with no token, reads nothing, and holds the connection for a while.
func (f *flood) stranger(data []byte) func() any {
	return func() any {
		c, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		if err != nil {
			return "no connection"
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(5 * time.Second))
		c.Write(data)
		time.Sleep(5 * time.Second)
		return "sent"
	}
}

// deafStreams are HTTP/2 requests from a client that will take no byte of any answer's body.
func deafStreams(n int, path string) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := range n {
		block.Reset()
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "x"}, {":path", path}} {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
	}
	return out.Bytes()
}

// during has the polite tenant send five requests a second beside the floods that start begins. None may
// be refused or late, and neither the gateway nor the store may pass 2 GiB.
func (f *flood) during(start func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), *floodTime)
	defer cancel()
	f.ctx = ctx
	polite := e2e.Must(client.New(client.Config{Gateways: f.Layout.Gateways, Token: f.Layout.Tenants["insurer-01"], Pinned: f.pins}))
	defer polite.Close()
	start()
	var slowest time.Duration
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		f.workers.Go(func() {
			patient, cancel := context.WithTimeout(f.t.Context(), usualDeadline)
			defer cancel()
			began, claim := time.Now(), *f.claims["fraud"]
			claim.ID = fmt.Sprint("polite", f.ids.Add(1))
			submission, err := polite.TrySubmit(patient, &claim)
			if err == nil && f.Layout.Deadline.Duration == usualDeadline {
				_, err = polite.Wait(patient, submission)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			slowest = max(slowest, time.Since(began))
			f.answers[fmt.Sprint("the polite tenant: error ", err)]++
			if err != nil {
				f.t.Fail()
			}
		})
	}
	f.workers.Wait()
	for answer, n := range f.answers {
		f.t.Logf("%7d × %s", n, answer)
	}
	f.t.Logf("the polite tenant's slowest request took %v", slowest.Round(time.Millisecond))
	for _, node := range []string{"gateway-1", "store-1"} {
		status := e2e.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", f.PID(node))))
		peak := e2e.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
		f.t.Logf("%s peaked at %d MiB", node, peak)
		if peak > 2048 {
			f.t.Fail()
		}
	}
}

func TestFloodOfReads(t *testing.T) {
	f := startFlood(t, usualDeadline)
	claim := e2e.Must(f.claims["fraud"].MarshalJSON())
	const old = 10
	for i := range old { // each in a batch of its own
		f.Call(f.Layout.Tenants["insurer-02"], "PUT", fmt.Sprint(f.url, "/v1/requests/old", i, "?wait=90"), string(claim))
	}
	read := func(path string) func() any {
		return func() any { return f.send(2, fmt.Sprintf("GET /v1/requests/old%d%s", f.ids.Add(1)%old, path), nil) }
	}
	f.during(func() {
		f.repeat("unknown IDs", 2000, 0, func() any { return f.send(2, "GET /v1/requests/*", nil) })
		f.repeat("receipts", 200, 0, read("/receipt"))
		f.repeat("inclusion files", 200, 0, read("/inclusion"))
		f.repeat("searches", 200, 0, func() any { return f.send(2, "POST /v1/receipts", []byte(`{"ids": ["x"], "after": 0}`)) })
	})
}

func TestFloodOfLoneRequestsToManyModels(t *testing.T) {
	f := startFlood(t, usualDeadline)
	const models = 24
	for i := range models {
		f.publish(fmt.Sprint("m", i), "--layers 3 --width 16")
	}
	f.during(func() {
		for i := range models {
			claim := e2e.Must(f.claims[fmt.Sprint("m", i)].MarshalJSON())
			// Each waits for the last, so that every one of them needs a batch.
			f.repeat("lone requests", 1, 100*time.Millisecond, func() any { return f.send(2, "PUT /v1/requests/*?wait=5", claim) })
		}
	})
}

// fill submits a request again and again under new IDs, until the cluster is busy.
func (f *flood) fill(body []byte) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	f.ctx = ctx
	var busy atomic.Int64
	for tenant := 3; tenant < 15; tenant++ {
		f.repeat("filling", 8, 0, func() any {
			code := f.send(tenant, "PUT /v1/requests/*", body)
			if code == http.StatusTooManyRequests && busy.Add(1) > 2000 {
				cancel()
			}
			return code
		})
	}
	f.workers.Wait()
}

// TestFloodOfEverything tries to fill every part of the gateway's memory at once, while it makes seals.
// A long deadline stands in for a large cluster, so that open requests reach their bound in bytes. The
// polite tenant therefore waits only to be accepted.
func TestFloodOfEverything(t *testing.T) {
	f := startFlood(t, 2*time.Hour)
	f.publish("images", "--layers 2 --width 8 --inputs 16000")
	clear(f.claims["images"].Inputs[0].Data) // zeros take least time to send
	image, claim := e2e.Must(f.claims["images"].MarshalJSON()), e2e.Must(f.claims["fraud"].MarshalJSON())
	const values = 8<<20 - 200
	head := fmt.Sprintf(`{"inputs":[{"name":"x","shape":[1,%d],"datatype":"INT8","parameters":{"binary_data_size":%[1]d}}]}`, values)
	binary := append([]byte(head), bytes.Repeat([]byte{0x80}, values)...)
	dense := []byte(`{"model":"fraud","inputs":[{"name":"x","shape":[1,1],"datatype":"FP32","data":[` + strings.Repeat("0,", 500_000) + "0]}]}")
	var shortLines strings.Builder
	for i := range 700 {
		fmt.Fprintf(&shortLines, "%s:\n", strconv.FormatInt(int64(i), 36))
	}
	f.fill(image)
	f.during(func() {
		f.repeat("unread redirects", 250, 0, f.stranger(deafStreams(1000, "//"+strings.Repeat("x", 3900))))
		f.repeat("heads of short lines", 4000, 0, f.stranger([]byte("GET /v2 HTTP/1.1\nHost: x\n\nGET / HTTP/1.1\n"+shortLines.String())))
		f.repeat("waits", 5000, time.Second, func() any { return f.send(2, "PUT /v1/requests/*?wait=60", claim) })
		for tenant := 3; tenant < 15; tenant++ {
			f.repeat("images", 100, time.Second, func() any { return f.send(tenant, "PUT /v1/requests/*", image) })
		}
		for tenant := 15; tenant < 20; tenant++ {
			f.repeat("binary tensors", 2, time.Second, func() any {
				return f.send(tenant, "POST /v2/models/fraud/infer", binary, "Inference-Header-Content-Length", fmt.Sprint(len(head)))
			})
		}
		for tenant := 20; tenant <= 40; tenant++ {
			f.repeat("dense bodies", 2, time.Second, func() any { return f.send(tenant, "PUT /v1/requests/*", dense) })
		}
	})
}
