package test

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/cluster"
)

func TestNodesWorkWhileNobodyReadsTheirLogs(t *testing.T) {
	t.Parallel()
	n := &network{dir: t.TempDir()}
	n.run(t, 0, nil, "init --dir cluster --stores 1 --gateways 1 --provers 1 --tenants 1 --base-port 0")
	layout := must(cluster.Load(n.path("cluster")))
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	defer w.Close()
	check(t, w.SetWriteDeadline(time.Now().Add(time.Second)))
	w.Write(bytes.Repeat([]byte("\n"), 4<<20)) // until the pipe is full

	var nodes []*exec.Cmd
	for _, node := range layout.Nodes {
		cmd := exec.CommandContext(t.Context(), node.Argv[0], node.Argv[1:]...)
		cmd.Stderr = w
		check(t, cmd.Start())
		nodes = append(nodes, cmd)
	}
	admin := must(client.New(client.Config{Gateways: layout.Gateways, Token: layout.AdminToken}))
	eventually(t, func() bool {
		status, err := admin.Status(t.Context())
		return err == nil && status.Ready
	})

	r.Close() // so that the last lines meet a broken pipe
	for _, cmd := range nodes {
		check(t, cmd.Process.Signal(syscall.SIGTERM))
		check(t, cmd.Wait())
	}
}
