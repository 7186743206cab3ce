//go:build linux

package operating

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A litewitness is a running witness of that name. It signs through an SSH agent.
type litewitness struct{ programs, database, url, key string }

func startWitness(t *testing.T, postQuantum bool) *litewitness {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", e2e.Must(deploy.FreePort()))
	w := &litewitness{programs: os.Getenv("SLICEPROOF_LITEWITNESS"), database: filepath.Join(dir, "db"), url: "http://" + address}
	if w.programs == "" {
		t.Log("SLICEPROOF_LITEWITNESS, which make test sets, names no folder, so there is no witness")
		return nil
	}
	socket, serveKey := filepath.Join(dir, "agent"), w.serveEd25519
	if postQuantum {
		serveKey = w.serveMLDSA
	}
	fingerprint := serveKey(t, socket)
	w.control(t, "list-logs") // which makes the database
	w.start(t, "litewitness", "-db", w.database, "-listen", address, "-name", "witness.test", "-ssh-agent", socket, "-key", fingerprint)
	return w
}

func (w *litewitness) start(t *testing.T, program string, args ...string) {
	server := exec.CommandContext(t.Context(), filepath.Join(w.programs, program), args...)
	e2e.Check(t, server.Start())
	t.Cleanup(func() { server.Wait() })
}

func (w *litewitness) serveEd25519(t *testing.T, path string) (fingerprint string) {
	public, private, _ := ed25519.GenerateKey(nil)
	w.key = e2e.Must(cosignature.VKeyToCosignatureV1(e2e.Must(note.NewEd25519VerifierKey("witness.test", public))))
	keys, socket := agent.NewKeyring(), e2e.Must(net.Listen("unix", path))
	t.Cleanup(func() { socket.Close() })
	e2e.Check(t, keys.Add(agent.AddedKey{PrivateKey: private}))
	go func() {
		for c, err := socket.Accept(); err == nil; c, err = socket.Accept() {
			go agent.ServeAgent(keys, c)
		}
	}()
	return ssh.FingerprintSHA256(e2e.Must(ssh.NewPublicKey(public)))
}

func (w *litewitness) serveMLDSA(t *testing.T, socket string) (fingerprint string) {
	made := string(e2e.Must(exec.Command(filepath.Join(w.programs, "witnessctl"), "gen-witness-key", "-name", "witness.test", "-key-file", socket+".pem").CombinedOutput()))
	w.key = regexp.MustCompile(`witness\.test\+\S+`).FindString(made)
	w.start(t, "liteagent", "-listen", socket, "-key-file", socket+".pem")
	e2e.Eventually(t, func() bool { _, err := os.Stat(socket); return err == nil })
	return regexp.MustCompile(`SHA256:[^.\s]+`).FindString(made)
}

func (w *litewitness) control(t *testing.T, command string, args ...string) {
	if out, err := exec.Command(filepath.Join(w.programs, "witnessctl"), append([]string{command, "-db", w.database}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("witnessctl %s: %v\n%s", command, err, out)
	}
}

// outside audits with only a token and public keys. Its witness does not yet know the log's origin, which a restore changes.
func (s *story) outside(t *testing.T, name string) {
	auditor := s.as(t, s.admin, 0, "token add", name, "--role auditor").Token
	audit := fmt.Sprintf("audit --log-key %s --model %v --model %v", s.Layout.LogKey, s.v1, s.v2)
	if refusal := s.as(t, s.Layout.Tenants["insurer-01"], 1, audit).Error; !strings.Contains(refusal, "auditor or admin") {
		t.Errorf("a tenant is told %q", refusal)
	}
	var inside output
	s.Run(t, 0, &inside, "audit --dir cluster --model", s.v1, "--model", s.v2)
	report := s.as(t, auditor, 0, audit)
	if past := s.as(t, auditor, 0, audit, "--to 2020-01-01"); report.Verified != max(inside.Verified, 2) || past.Verified != 0 {
		t.Errorf("%d results were verified, and %d of a past period", report.Verified, past.Verified)
	}
	if _, err := os.Stat(s.Path("kept")); err != nil {
		e2e.Check(t, os.WriteFile(s.Path("kept"), []byte(report.Checkpoint), 0o600))
	}
	s.as(t, auditor, 0, audit, "--checkpoint kept")
	w := s.witness
	if w == nil {
		return
	}
	s.as(t, auditor, 1, audit, "--witness", w.key)
	origin, _, _ := strings.Cut(report.Checkpoint, "\n")
	e2e.Eventually(t, func() bool {
		s.everywhere(t, auditor, 200, "GET", "/v1/checkpoint?witnessed=true", "")
		return strings.Contains(s.as(t, s.admin, 0, "status").Witnesses[0].Problem, "enrol the origin "+origin+" ")
	})
	w.control(t, "add-log", "-origin", origin)
	w.control(t, "add-key", "-origin", origin, "-key", s.Layout.LogKey)
	e2e.Eventually(t, func() bool {
		s.everywhere(t, auditor, 200, "GET", "/v1/checkpoint?witnessed=true", "")
		return bytes.Contains(s.everywhere(t, auditor, 200, "GET", "/v1/checkpoint", ""), []byte("— witness.test "))
	})
	s.as(t, auditor, 0, audit, "--witness", w.key)
	s.dates(t, auditor, name)
}

func (s *story) addWitness(t *testing.T) {
	if w := s.witness; w != nil {
		s.Run(t, 2, nil, "witness add", w.url, "--key nonsense --dir cluster")
		s.Run(t, 2, nil, "witness add ftp://witness.invalid --key", w.key, "--dir cluster")
		s.as(t, s.owner, 1, "witness add", w.url, "--key", w.key)
		s.Run(t, 0, nil, "witness add", w.url+"/mistaken", "--key", w.key, "--dir cluster")
		s.Run(t, 0, nil, "witness remove", w.url+"/mistaken", "--dir cluster")
		s.Run(t, 0, nil, "witness add", w.url, "--key", w.key, "--dir cluster")
	}
	s.outside(t, "regulator")
}
