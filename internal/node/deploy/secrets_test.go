package deploy

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// storeSecrets gives some nodes the addresses of pods, and runs deploy/secrets.sh with a script in the place of kubectl.
func storeSecrets(t *testing.T, dir, kubectl string, pods map[string]string) ([]byte, error) {
	bin := t.TempDir()
	// A shell writes it, since a file that this process has open for writing while it forks could not be run.
	err := exec.Command("sh", "-c", `printf '#!/bin/sh\n%s\n' "$0" >"$1" && chmod +x "$1"`, kubectl, filepath.Join(bin, "kubectl")).Run()
	for node, pod := range pods {
		var c cluster.Config
		path := filepath.Join(dir, node, cluster.ConfigFile)
		err = errors.Join(err, cluster.ReadJSON(path, &c))
		c.Addr = "release-" + pod + ".space:8440"
		err = errors.Join(err, cluster.WriteJSON(path, &c))
	}
	if err != nil {
		t.Fatal(err)
	}
	script := exec.Command("sh", "../../../deploy/secrets.sh", dir, "release", "space")
	script.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	return script.CombinedOutput()
}

func TestANewNodeTakesTheSecretOfARevokedNodesPod(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	port, noPort := FreeBlock()
	_, err := Init(dir, Plan{Stores: 1, Gateways: 1, Deadline: time.Minute, BasePort: port})
	err = errors.Join(noPort, err, Remove(dir, cluster.Sealer, "sealer-1", func(*Layout) error { return nil }))
	added, adding := Add(t.Context(), dir, cluster.Sealer, Place{}, func(string) bool { return false })
	if err := errors.Join(err, adding); err != nil {
		t.Fatal(err)
	}
	pods := map[string]string{"gateway-1": "gateway-1", "scheduler-1": "scheduler-1", "sealer-1": "sealer-1", added.Name: "sealer-1"}
	said, err := storeSecrets(t, dir, `case $1 in create) echo "$4=$(basename "$(dirname "$9")")" ;; apply) cat ;; esac`, pods)
	want := "release-gateway-1=gateway-1 release-scheduler-1=scheduler-1 release-sealer-1=" + added.Name + " release-prover=replica"
	if got := strings.Join(strings.Fields(string(said)), " "); err != nil || got != want {
		t.Errorf("the Secrets are %s: %v", got, err)
	}
	said, err = storeSecrets(t, dir, `case $* in get*node*) echo '{"name": "sealer-9"}' | base64 ;; apply*) echo applied ;; esac`, pods)
	if err == nil || !strings.Contains(string(said), "it lacks sealer-9") || strings.Contains(string(said), "applied") {
		t.Errorf("a folder from before a pod's node was added ends with %v: %s", err, said)
	}
}
