//go:build linux

package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// An agent stands in for the kubelet and the cluster's DNS. It has podman run each pod that the scheduler
// binds to the node, probes it, reports its status, and stops it when it is deleted.
//
// It restarts nothing. A container that exits by itself, fails its liveness probe, or does not stop
// cleanly within its grace period fails the test.
type agent struct {
	t       *testing.T
	running map[string]*running // by UID
	started int
	pods    sync.WaitGroup
	// frozen holds back new pods, as a slow pull of the image would.
	frozen atomic.Bool
}

type running struct {
	pod
	ip   string
	stop context.CancelFunc
}

func startAgent(t *testing.T) *agent {
	a := &agent{t: t, running: map[string]*running{}}
	ctx := t.Context()
	a.pods.Go(func() {
		for process.Sleep(ctx, 500*time.Millisecond) {
			if err := a.sync(ctx); err != nil {
				t.Error(err)
				return
			}
		}
	})
	t.Cleanup(a.pods.Wait)
	return a
}

func (a *agent) sync(ctx context.Context) error {
	var pods struct{ Items []pod }
	if err := get("pods --field-selector spec.nodeName=podman", &pods); err != nil {
		return err
	}
	all, err := readSecrets()
	if err != nil {
		return err
	}
	targets := []any{}
	for _, p := range pods.Items {
		r := a.running[p.Metadata.UID]
		if r == nil && a.frozen.Load() {
			continue
		}
		err := p.writeVolumes(all)
		if err == nil && r == nil {
			r, err = a.start(ctx, p, all)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.Metadata.Name, err)
		}
		if p.Metadata.DeletionTimestamp != nil {
			r.stop()
		}
		targets = append(targets, map[string]any{
			"targets": []string{fmt.Sprint(r.ip, ":", p.Spec.Containers[0].port("metrics"))},
			"labels":  map[string]string{"namespace": namespace, "pod": p.Metadata.Name},
		})
	}
	must(0, os.WriteFile("targets.new", must(json.Marshal(targets)), 0o600))
	must(0, os.Rename("targets.new", "targets.json"))
	return writeHosts()
}

func readSecrets() (secrets, error) {
	var list struct {
		Items []struct {
			Metadata struct{ Name string }
			Data     map[string][]byte
		}
	}
	err := get("secrets", &list)
	all := secrets{}
	for _, s := range list.Items {
		all[s.Metadata.Name] = s.Data
	}
	return all, err
}

// start gives a pod an address that none has had, and runs it.
func (a *agent) start(ctx context.Context, p pod, all secrets) (*running, error) {
	a.started++
	r := &running{pod: p, ip: fmt.Sprint("10.88.1.", a.started)}
	log, commands := must(os.Create(fmt.Sprintf("%s.%d.log", p.Metadata.Name, a.started))), map[string]*exec.Cmd{}
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		args, err := p.podmanArgs(c, r.ip, all)
		if err != nil {
			return nil, err
		}
		commands[c.Name] = exec.Command("podman", args...)
		commands[c.Name].Stderr = log
	}
	if _, err := shell(`ip netns add %[1]s
		ip link add pod%[2]d master pods up type veth peer eth0 netns %[1]s
		ip -n %[1]s address add %[3]s/16 dev eth0
		ip -n %[1]s link set eth0 up
		ip -n %[1]s link set lo up`, p.Metadata.UID, a.started, r.ip); err != nil {
		return nil, err
	}
	ctx, r.stop = context.WithCancel(ctx)
	a.running[p.Metadata.UID] = r
	a.pods.Go(func() {
		if err := r.run(ctx, commands); err != nil {
			a.t.Errorf("%s: %v", p.Metadata.Name, err)
		}
	})
	return r, nil
}

// run starts the containers in order, runs them until ctx ends, and then removes the pod.
func (r *running) run(ctx context.Context, commands map[string]*exec.Cmd) error {
	var lasting []container
	exited := make(chan error, len(commands))
	c := r.Spec.Containers[0]
	for _, next := range slices.Concat(r.Spec.InitContainers, r.Spec.Containers) {
		if next.Name == c.Name || next.RestartPolicy == "Always" {
			lasting = append(lasting, next)
			go func() { exited <- commands[next.Name].Run() }()
		} else if err := commands[next.Name].Run(); err != nil {
			return fmt.Errorf("%s: %w", next.Name, err)
		}
	}
	ready, alive := r.watch(ctx, c.ReadinessProbe, false), r.watch(ctx, c.LivenessProbe, true)
	for err := r.report(false); ctx.Err() == nil; {
		if err != nil {
			return err
		}
		select {
		case err := <-exited:
			return fmt.Errorf("it exited by itself: %v", err)
		case <-alive:
			return fmt.Errorf("it failed its liveness probe")
		case is := <-ready:
			err = r.report(is)
		case <-ctx.Done():
		}
	}
	delay := c.Lifecycle.PreStop.Sleep.Seconds
	time.Sleep(time.Duration(delay) * time.Second)
	for _, next := range slices.Backward(lasting) {
		// A pod may be deleted before podman has started its containers.
		shell("timeout 60 sh -c 'until podman ps --format {{.Names}} | grep -q %s; do sleep 0.2; done'", r.nameOf(next))
		shell("podman stop --time %d %s", r.Spec.TerminationGracePeriodSeconds-delay, r.nameOf(next))
		if err := <-exited; err != nil {
			return fmt.Errorf("%s did not stop cleanly: %w", next.Name, err)
		}
	}
	_, err := shell("ip netns delete %s; kubectl delete pod %s --force --grace-period 0 --wait=false", r.Metadata.UID, r.Metadata.Name)
	return err
}

// watch runs a probe at its period, and sends each change of its verdict.
func (r *running) watch(ctx context.Context, p probe, verdict bool) <-chan bool {
	url := fmt.Sprintf("%s://%s:%d%s", strings.ToLower(p.HTTPGet.Scheme), r.ip, r.Spec.Containers[0].port(p.HTTPGet.Port), p.HTTPGet.Path)
	client := http.Client{Timeout: time.Duration(p.TimeoutSeconds) * time.Second}
	changes := make(chan bool, 100)
	go func() {
		for against := 0; process.Sleep(ctx, time.Duration(p.PeriodSeconds)*time.Second); {
			response, err := client.Get(url)
			if err == nil {
				response.Body.Close()
			}
			if against++; verdict == (err == nil && response.StatusCode == http.StatusOK) {
				against = 0
			}
			if against == map[bool]int{true: p.FailureThreshold, false: p.SuccessThreshold}[verdict] {
				verdict, against = !verdict, 0
				changes <- verdict
			}
		}
	}()
	return changes
}

func (r *running) report(ready bool) error {
	_, err := shell(`kubectl patch pod %s --subresource status --patch '{"status": {"phase": "Running", "podIP": %q, "startTime": %[4]q,
		"conditions": [{"type": "Ready", "status": %[3]q, "lastTransitionTime": %[4]q}]}}'`,
		r.Metadata.Name, r.ip, map[bool]string{true: "True", false: "False"}[ready], time.Now().UTC().Format(time.RFC3339))
	return err
}

// writeHosts names the endpoints that the controllers have found ready for each Service. There is
// no kube-proxy, so a Service's name leads straight to its pods.
func writeHosts() error {
	var list struct {
		Items []struct {
			Metadata  struct{ Labels map[string]string }
			Endpoints []struct {
				Addresses  []string
				Hostname   string
				Conditions struct{ Ready bool }
			}
		}
	}
	if err := get("endpointslices", &list); err != nil {
		return err
	}
	lines := map[string]bool{"127.0.0.1 localhost": true}
	for _, slice := range list.Items {
		service := slice.Metadata.Labels["kubernetes.io/service-name"] + "." + namespace + ".svc"
		for _, e := range slice.Endpoints {
			if e.Conditions.Ready {
				lines[e.Addresses[0]+" "+strings.TrimPrefix(e.Hostname+"."+service, ".")] = true
			}
		}
	}
	// The containers have this very file mounted, so it is overwritten in place, and never emptied.
	file := must(os.OpenFile("/etc/hosts", os.O_WRONLY, 0))
	defer file.Close()
	_, err := fmt.Fprintf(file, "%-4095s\n", strings.Join(slices.Sorted(maps.Keys(lines)), "\n"))
	return err
}
