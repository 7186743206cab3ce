package server_test

// This file is what the tests of the operator's commands share.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// withResults returns three running stores, which all have a segment for each ID, with the payload "proof".
func withResults(t *testing.T, ids ...string) *drill {
	d := layOut(t, 3).begin()
	for _, id := range ids {
		d.decide(id, "proof")
	}
	d.awaitRedundant()
	return d
}

// otherHistory returns the files of another cluster's segments, one for each ID.
func otherHistory(t *testing.T, ids ...string) []string {
	other := layOut(t, 1).begin()
	for _, id := range ids {
		other.decide(id, "before")
	}
	other.awaitRedundant()
	other.kill(0)
	return other.files(0, segmentFiles)
}

// lose deletes parts of a store's data.
func (d *drill) lose(i int, parts ...string) {
	for _, part := range parts {
		check(os.RemoveAll(filepath.Join(d.nodes[i].Data, part)))
	}
}

// makeUnreadable puts a folder in each file's place, which opens, and fails every read.
func makeUnreadable(paths ...string) (putBack func()) {
	for _, path := range paths {
		check(errors.Join(os.Rename(path, path+".kept"), os.Mkdir(path, 0o700)))
	}
	return func() {
		for _, path := range paths {
			check(errors.Join(os.Remove(path), os.Rename(path+".kept", path)))
		}
	}
}

// newBackup returns the folder of one that it has taken.
func (d *drill) newBackup() string {
	dir := filepath.Join(d.t.TempDir(), "backup")
	check(d.takeBackup(dir))
	return dir
}

// refuses requires a command to have failed, and to say something.
func (d *drill) refuses(err error, want string) {
	d.t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		d.t.Fatalf("the command should refuse with %q, and says: %v", want, err)
	}
}

func (d *drill) expectAcceptance(id string, limit time.Duration) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.ctx, limit)
	defer cancel()
	if _, err := d.client.Accept(ctx, request(id, d.version), d.version); err != nil {
		d.t.Fatalf("%v: %+v", err, d.client.Health(d.ctx).Stores)
	}
}

// decide accepts and finishes a request in a segment of its own.
func (d *drill) decide(id, payload string) {
	r := request(id, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	must(d.client.Finish(d.ctx, results(payload, r)))
}

// expect requires a request's result to have that payload. With none, the request must be unknown.
func (d *drill) expect(id, payload string) {
	d.t.Helper()
	status, got := must(d.client.Read(d.ctx, request(id, d.version).Header.Key)), ""
	if status.State == store.Decided {
		got = string(d.segment(status.Segment).Payload)
	}
	if got != payload || status.State == store.Open {
		d.t.Errorf("%s is in state %d with %q, and should have %q", id, status.State, got, payload)
	}
}

func (d *drill) segment(number uint64) (s *store.Segment) {
	var err error
	eventually(d.t, "any cold bucket answers", func() bool {
		s, err = d.client.Segment(d.ctx, number)
		return !errors.Is(err, store.ErrCold)
	})
	return must(s, err)
}

func (d *drill) goOn(without ...string) {
	d.t.Helper()
	eventually(d.t, "they go on", func() bool { return admin.GoOn(d.ctx, d.config("admin"), without) == nil })
}

// tryGoOn returns how the first go-on ends that finds the stores answering.
func (d *drill) tryGoOn(limit time.Duration, without ...string) (err error) {
	d.t.Helper()
	eventually(d.t, "the stores answer", func() bool {
		ctx, cancel := context.WithTimeout(d.ctx, limit)
		defer cancel()
		err = admin.GoOn(ctx, d.config("admin"), without)
		return err == nil || !strings.Contains(err.Error(), "does not answer")
	})
	return err
}

func (d *drill) takeBackup(dir string) error {
	defer storetest.NoForks()()
	return storetest.Backup(d.ctx, d.config("admin"), dir)
}

func (d *drill) restore(dir string, acceptLoss bool, stores ...int) error {
	return d.restoreWithout(nil, dir, acceptLoss, stores...)
}

func (d *drill) restoreWithout(without []string, dir string, acceptLoss bool, stores ...int) error {
	defer storetest.NoForks()()
	var configs []*cluster.Config
	for _, i := range stores {
		configs = append(configs, d.config(d.nodes[i].Name))
	}
	_, err := storetest.Restore(d.ctx, nil, dir, configs, acceptLoss, without...)
	return err
}

func (d *drill) soundBackup(dir string) bool {
	findings, err := history.Fsck(d.ctx, dir, time.Time{})
	return err == nil && len(findings.Problems) == 0
}

// startGateway returns a client that knows only what the gateway has on its disk.
func (d *drill) startGateway() *builtin.Client {
	gateway := d.config("gateway-1")
	client := builtin.NewClient(gateway, must(rpc.LoadCredentials(gateway)))
	client.UntilNewIncarnation(d.ctx)
	return client
}

// serveGateway returns a gateway's client, which answers the operator's commands.
func (d *drill) serveGateway() *builtin.Client {
	config, gateway := d.config("gateway-1"), d.startGateway()
	mux := http.NewServeMux()
	builtin.MetCall.Handle(mux, func(context.Context, pki.Identity, *builtin.None) (*uint64, error) {
		return new(gateway.LastMet()), nil
	})
	go must(rpc.LoadCredentials(config)).Serve(d.ctx, must(net.Listen("tcp", config.Listen)), mux)
	return gateway
}

func (d *drill) copyIn(i int, path string) {
	check(os.WriteFile(filepath.Join(filepath.Dir(d.files(i, segmentFiles)[0]), filepath.Base(path)), must(os.ReadFile(path)), 0o600))
}

// awaitReason requires that no store gets a quorum, and that one comes to give a reason.
func (d *drill) awaitReason(reason string) {
	d.t.Helper()
	d.await("they say why they wait", func(h store.Health) bool {
		if h.Ready {
			d.t.Fatal("they have gone on without what was confirmed")
		}
		return strings.Contains(fmt.Sprintf("%+v", h.Stores), reason)
	})
	d.expectWaiting()
}

// expectNoLease requires that a gateway gets none for as long as a leader's election could take.
func (d *drill) expectNoLease(gateway *builtin.Client) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	for process.Sleep(ctx, 50*time.Millisecond) {
		if lease, err := gateway.Confirm(ctx, store.Mark{}); err == nil {
			d.t.Fatalf("it has a lease at %v", lease.Mark)
		}
	}
}

func (d *drill) awaitLease(gateway *builtin.Client) (lease *store.Lease) {
	d.t.Helper()
	eventually(d.t, "there is a lease", func() bool { lease, _ = gateway.Confirm(d.ctx, store.Mark{}); return lease != nil })
	return lease
}

func (d *drill) expectNoAnswer(gateway *builtin.Client, id string) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if status, err := gateway.Read(ctx, request(id, d.version).Header.Key); err == nil {
		d.t.Errorf("an outcome that was undone is given as %+v", status)
	}
}
