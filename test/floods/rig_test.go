//go:build linux

// Package floods holds real nodes, each its own process, to promise 5 while a caller floods a gateway of one core.
//
// It needs taskset, and five processors that are otherwise idle, so only make check-floods runs it. The gateway gets the
// first processor, the store and the prover the next two, and the flood the last two. A verdict stands only if the flood was heavy: see its answers in the log.
package floods

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deadline = 30 * time.Second
	inputs   = 1000 // as the 60M model has
)

type node struct {
	Name, Role, Config string
	Argv               []string
}

type rig struct {
	t        *testing.T
	dir, bin string
	cpus     []int
	Gateways []string
	Tenants  map[string]string
	Nodes    []node
	running  map[string]*exec.Cmd
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) run(args ...string) string {
	r.t.Helper()
	cmd := exec.Command(r.bin, args...)
	cmd.Dir = r.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return string(out)
}

// pinned returns a command that runs on some of the five processors, and dies with the test.
func (r *rig) pinned(places string, argv ...string) *exec.Cmd {
	var list []string
	for place := range strings.SplitSeq(places, ",") {
		i, _ := strconv.Atoi(place)
		list = append(list, fmt.Sprint(r.cpus[i]))
	}
	cmd := exec.Command("taskset", append([]string{"-c", strings.Join(list, ",")}, argv...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (r *rig) replaceIn(file, old, new string) {
	data, err := os.ReadFile(file)
	r.must(err)
	r.must(os.WriteFile(file, bytes.ReplaceAll(data, []byte(old), []byte(new)), 0o600))
}

// startRig starts a cluster with 40 tenants and an active model "m", whose gateways speak TLS as they do off loopback.
// gatewayPlaces has the places of each gateway among the five processors, as in "0", "0,1" or "0;1".
// With eight processors it may also have the last three, as in "0,5,6,7".
func startRig(t *testing.T, gatewayPlaces string) *rig {
	r := &rig{t: t, dir: t.TempDir(), running: map[string]*exec.Cmd{}}
	var allowed unix.CPUSet
	r.must(unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(r.cpus) < min(8, allowed.Count()); cpu++ {
		if allowed.IsSet(cpu) {
			r.cpus = append(r.cpus, cpu)
		}
	}
	if len(r.cpus) < 5 {
		t.Skip("it needs five processors")
	}
	r.bin = filepath.Join(r.dir, "sliceproof")
	if out, err := exec.Command("go", "build", "-o", r.bin, "../../cmd/sliceproof").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	places := strings.Split(gatewayPlaces, ";")
	r.run("init", "--dir=c", "--stores=1", "--provers=1", fmt.Sprint("--gateways=", len(places)), "--base-port=0", "--deadline="+deadline.String())
	layout := filepath.Join(r.dir, "c", "cluster.json")
	data, err := os.ReadFile(layout)
	r.must(err)
	r.must(json.Unmarshal(data, r))
	for i, url := range r.Gateways {
		r.Gateways[i] = strings.Replace(url, "http:", "https:", 1)
		r.replaceIn(layout, url, r.Gateways[i])
		r.replaceIn(r.Nodes[i].Config, url, r.Gateways[i])
	}
	others := "1,2"
	if strings.Contains(strings.Join(places, ","), "1") {
		others = "2"
	}
	for i, n := range r.Nodes {
		cmd := r.pinned(others, n.Argv...)
		// A gateway's host has a scheduler and a sealer too. Those come last, each role in the order of the gateways.
		if n.Role == "scheduler" || n.Role == "sealer" {
			cmd = r.pinned(places[(i-len(r.Nodes)+2*len(places))%len(places)], n.Argv...)
		} else if n.Role == "gateway" {
			cmd = r.pinned(places[i], n.Argv...)
		}
		log, err := os.Create(filepath.Join(r.dir, n.Name+".log"))
		r.must(err)
		cmd.Stdout, cmd.Stderr = log, log
		r.must(cmd.Start())
		r.running[n.Name] = cmd
		t.Cleanup(func() {
			cmd.Process.Signal(syscall.SIGTERM)
			defer time.AfterFunc(10*time.Second, func() { cmd.Process.Kill() }).Stop()
			cmd.Wait()
			log.Close()
		})
	}
	r.run("model", "generate", "m.onnx", "--layers=2", "--width=16", fmt.Sprint("--inputs=", inputs), "--requests=r.jsonl", "--count=1")
	r.run("status", "--dir=c", "--wait=1m")
	commitment := regexp.MustCompile(`[0-9a-f]{64}`).FindString(r.run("model", "publish", "m.onnx", "--name=m", "--slices=1", "--dir=c", "--json"))
	r.run("model", "activate", "m", commitment, "--dir=c")
	return r
}

func (r *rig) log(name string) string {
	log, _ := os.ReadFile(filepath.Join(r.dir, name+".log"))
	return string(log)
}

// peakMiB is the most memory that a node has had resident.
func (r *rig) peakMiB(name string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.running[name].Process.Pid))
	r.must(err)
	found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		r.t.Fatalf("%s has died", name)
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return kib >> 10
}

// tensors is the inputs of so many claims.
func (r *rig) tensors(rows int) string {
	data, err := os.ReadFile(filepath.Join(r.dir, "r.jsonl"))
	r.must(err)
	var request struct{ Inputs []struct{ Name string } }
	r.must(json.Unmarshal(data, &request))
	value := "0.2531,"
	if rows > 1 {
		value = "0,"
	}
	return fmt.Sprintf(`"inputs":[{"name":%q,"shape":[%d,%d],"datatype":"FP32","data":[%s0]}]`,
		request.Inputs[0].Name, rows, inputs, strings.Repeat(value, rows*inputs-1))
}

// newClient returns a stock HTTP/2 client that calls from the given address of loopback.
func newClient(from string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true,
		DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext,
	}}
}

// call returns the status 0 if there is no answer in time.
func call(c *http.Client, limit time.Duration, token, method, url, body string, headers ...string) (int, string) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := c.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(data)
}

// A tally is what a light tenant saw.
type tally struct {
	mu                               sync.Mutex
	sent, busy, unanswered, accepted int
	late, failed                     int
	answers, results                 []time.Duration
}

func quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(10 * time.Millisecond)
}

func (s *tally) String() string {
	return fmt.Sprintf("sent %d, busy %d, 503 or unanswered %d, accepted %d, of which late %d and failed %d; "+
		"answer median %v, worst %v; result median %v, worst %v", s.sent, s.busy, s.unanswered, s.accepted, s.late, s.failed,
		quantile(s.answers, 0.5), quantile(s.answers, 1), quantile(s.results, 0.5), quantile(s.results, 1))
}

// lightTenant sends four requests a second for so long, and waits for their outcomes. It returns once it has them.
func (r *rig) lightTenant(s *tally, client func() *http.Client, tenant string, lasting time.Duration) {
	token, body := r.Tenants[tenant], `{"model":"m",`+r.tensors(1)+`}`
	var wg sync.WaitGroup
	defer wg.Wait()
	for i := range int(4 * lasting.Seconds()) {
		time.Sleep(time.Second / 4)
		wg.Go(func() {
			c, start := client(), time.Now()
			url := fmt.Sprintf("%s/v1/requests/light-%d", r.Gateways[i%len(r.Gateways)], i)
			code, answer := call(c, 10*time.Second, token, "PUT", url, body)
			answered, accepted := time.Since(start), code == 202 || code == 200
			for accepted && code != 200 && time.Since(start) < 3*deadline {
				if code, answer = call(c, 20*time.Second, token, "GET", url+"?wait=10", ""); code != 200 && code != 202 {
					time.Sleep(time.Second)
				}
			}
			took := time.Since(start)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.sent++
			s.answers = append(s.answers, answered)
			switch {
			case accepted:
				s.accepted++
				s.results = append(s.results, took)
				if strings.Contains(answer, `"failed"`) {
					s.failed++
				} else if took-answered > deadline { // which counts only from when it was told
					s.late++
				}
			case code == 429:
				s.busy++
			default:
				s.unanswered++
			}
		})
	}
}
