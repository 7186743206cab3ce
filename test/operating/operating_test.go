//go:build linux

package operating

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

type story struct {
	*e2e.Network
	files        func() int // counts the models' files in the storage
	loseDatabase func()     // checks it first; nil if there is none

	admin, owner string // tokens
	v1, v2       receipt.Digest
	claim        string
	witness      *litewitness
	firstDate    time.Time
}

func TestOnTheBuiltInStores(t *testing.T) {
	t.Parallel()
	s := &story{Network: e2e.StartNetwork(t)}
	s.files = func() int { return s.count("cluster/store-*/data/archive/blobs/*") }
	s.tell(t)
}

func TestOnPostgreSQLAndS3(t *testing.T) {
	t.Parallel()
	storage := e2e.StartStorage(t)
	s := &story{Network: e2e.StartNetworkOn(t, storage.Flags(t, "operating"))}
	s.files = func() (files int) {
		e2e.Check(t, storage.Bucket.Delete(t.Context(), "", func(name string) bool { files += strings.Count(name, "/models/"); return false }))
		return files
	}
	s.loseDatabase = func() {
		s.Run(t, 0, nil, "fsck --dir cluster")
		e2e.Check(t, storage.Primary.Query(t.Context(), "DROP DATABASE operating WITH (FORCE)"))
		e2e.Check(t, storage.Primary.Create(t.Context(), "operating"))
	}
	s.tell(t)
}

func (s *story) tell(t *testing.T) {
	s.witness = startWitness(t, s.loseDatabase == nil)
	_ = t.Run("Tokens", s.tokens) && t.Run("AnIssuersTokens", s.issuer) && t.Run("ACanaryAndAPrivateName", s.canary) &&
		t.Run("Traces", s.traces) && t.Run("AnAuditFromOutside", s.addWitness) && t.Run("Retiring", s.retire)
}

func (s *story) count(pattern string) int { return len(e2e.Must(filepath.Glob(s.Path(pattern)))) }

type output struct {
	Token, Error string
	Commitment   receipt.Digest
	Tokens       []api.ListedToken
	Models       json.RawMessage
	Witnesses    []api.Witness
	LastBackup   time.Time `json:"last_backup"`
	Verified     int
	Checkpoint   string
}

// as runs a command with a token, on a machine that has only the gateways' addresses and authority.
func (s *story) as(t *testing.T, token string, code int, args ...any) (o output) {
	t.Helper()
	cmd := s.Command(t.Context(), append(args, "--ca cluster/ca.pem --gateway", strings.Join(s.Layout.Gateways, ","))...)
	cmd.Env = append(cmd.Environ(), "SLICEPROOF_TOKEN="+token)
	if out, _ := cmd.Output(); json.Unmarshal(out, &o) != nil || cmd.ProcessState.ExitCode() != code {
		t.Fatalf("%v: %v, want %d\n%s", args, cmd.ProcessState, code, out)
	}
	return o
}

// everywhere makes a call at each gateway. As a client would, it asks again while the answer is none, 429 or 503.
func (s *story) everywhere(t *testing.T, token string, want int, method, path, body string) (answer []byte) {
	t.Helper()
	for _, gateway := range s.Layout.Gateways {
		var code int
		e2e.Eventually(t, func() bool {
			code, answer = s.Call(token, method, gateway+path, body)
			return !slices.Contains([]int{0, 429, 503}, code)
		})
		if code != want {
			t.Fatalf("%s %s%s: got %d %.500s, want %d", method, gateway, path, code, answer, want)
		}
	}
	return answer
}

func (s *story) takes(t *testing.T, token string, want int) {
	t.Helper()
	s.everywhere(t, token, want, "GET", "/v1/models", "")
}

func (s *story) tokens(t *testing.T) {
	var first output
	s.Run(t, 0, &first, "token add ops --role admin --expires 90d --dir cluster")
	s.admin = first.Token
	s.owner = s.as(t, s.admin, 0, "token add data-science --role owner --models fraud,secret").Token
	s.as(t, s.admin, 0, "status")
	s.as(t, s.owner, 1, "token add more --role admin")
	s.as(t, "a guess", 1, "token list")
	s.as(t, "a guess", 1, "status")
	s.as(t, "", 2, "token list")
	s.as(t, s.admin, 1, "token add ops --role auditor")
	for _, wrong := range []string{"--role root", "--role tenant", "--role admin --expires 0s", "--role admin --subject s", "--role admin --dir cluster"} {
		s.as(t, s.admin, 2, "token add wrong", wrong)
	}

	old := s.as(t, s.admin, 0, "tenant add acme --rate 7").Token
	next := s.as(t, s.admin, 0, "token add acme-2 --role tenant --tenant acme").Token
	s.takes(t, old, 200)
	s.as(t, s.admin, 0, "token revoke acme")
	s.takes(t, old, 401)
	s.as(t, s.admin, 0, "tenant add acme --live-rate 3")
	if limits := s.everywhere(t, next, 200, "GET", "/v1/models", ""); !bytes.Contains(limits, []byte(`"rate":7,"live_rate":3`)) {
		t.Errorf("its second token is told %s", limits)
	}
	s.Run(t, 0, nil, "tenant revoke acme --dir cluster")
	s.takes(t, next, 401)
	if s.loseDatabase == nil {
		s.revokeWithoutAStore(t)
	}
	s.Run(t, 0, nil, "token revoke insurer-04 --dir cluster")
	s.takes(t, s.Layout.Tenants["insurer-04"], 401)
	if listed := s.as(t, s.admin, 0, "token list").Tokens; len(listed) != 5 {
		t.Errorf("the list has %+v", listed)
	}
}

func (s *story) revokeWithoutAStore(t *testing.T) {
	token := s.as(t, s.admin, 0, "token add regulator --role auditor").Token
	e2e.Check(t, s.Kill("store-3"))
	e2e.Eventually(t, func() bool {
		code, answer := s.Call(s.admin, "DELETE", s.Layout.Gateways[0]+"/v1/admin/tokens/regulator", "")
		if code == 200 {
			t.Fatal("a revocation was called final while a store lacked it")
		}
		return bytes.Contains(answer, []byte("not_final"))
	})
	s.takes(t, token, 401)
	e2e.Check(t, s.Start("store-3"))
	s.AwaitProvers(t, 3) // and so for sound stores
	s.as(t, s.admin, 0, "token revoke regulator")
}

func (s *story) issuer(t *testing.T) {
	key := e2e.Must(rsa.GenerateKey(rand.Reader, 2048))
	issuer := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: "RS256"}}}
	server := httptest.NewUnstartedServer(issuer)
	issuer.SetIssuer("http://" + server.Listener.Addr().String())
	server.Start()
	defer server.Close()
	of := func(subject string) string {
		claims := fmt.Sprintf(`{"iss": %q, "sub": %q, "aud": "sliceproof", "exp": %d}`, server.URL, subject, time.Now().Add(time.Hour).Unix())
		return oidctest.SignIDToken(key, "k", "RS256", claims)
	}
	s.takes(t, of("ci"), 401)
	s.as(t, s.admin, 0, "token add ci --role admin --subject ci --audience sliceproof --issuer", server.URL)
	s.takes(t, of("ci"), 200)
	s.takes(t, of("another"), 401)
	s.as(t, of("ci"), 0, "tenant revoke insurer-03")
	s.takes(t, s.Layout.Tenants["insurer-03"], 401)
	s.as(t, s.admin, 0, "token revoke ci")
	s.takes(t, of("ci"), 401)
}

// scores has a tenant send a claim by PUT and by infer, and holds each to a version.
func (s *story) scores(t *testing.T, tenant, name, id string, version receipt.Digest) {
	t.Helper()
	token := s.Layout.Tenants[tenant]
	line := fmt.Sprintf(`{"id": "%s-row", %s`, id, s.claim[1:])
	for _, answer := range [][]byte{
		s.everywhere(t, token, 200, "PUT", "/v1/requests/"+id+"?wait=600", fmt.Sprintf(`{"model": %q, %s`, name, s.claim[1:])),
		s.everywhere(t, token, 200, "POST", "/v2/models/"+name+"/infer", line),
	} {
		if !bytes.Contains(answer, []byte(version.String())) {
			t.Errorf("%s did not get %v: %s", tenant, version, answer)
		}
	}
}

func (s *story) canary(t *testing.T) {
	for i := range 2 {
		s.Run(t, 0, nil, fmt.Sprintf("model generate v%d.onnx --layers 2 --width 16 --inputs 16 --requests claims.jsonl --count 1 --seed %[1]d", i+1))
	}
	request := e2e.Must(receipt.ParseRequest(s.Read("claims.jsonl")))
	request.ID = ""
	s.claim = string(e2e.Must(request.MarshalJSON()))
	s.as(t, s.owner, 1, "model publish v1.onnx --name pricing")
	s.as(t, s.owner, 1, "model publish v1.onnx --name secret --tenants misspelt")
	s.v1 = s.as(t, s.owner, 0, "model publish v1.onnx --name fraud --activate").Commitment
	s.v2 = s.as(t, s.owner, 0, "model publish v2.onnx --name secret --tenants insurer-01").Commitment
	s.as(t, s.owner, 0, "model publish v2.onnx --name secret --activate")
	card := fmt.Sprintf("/v1/models/%v/card", s.v2)
	s.everywhere(t, s.Layout.Tenants["insurer-02"], 404, "GET", card, "")
	s.everywhere(t, s.Layout.Tenants["insurer-01"], 200, "GET", card, "")

	s.as(t, s.owner, 0, "model publish v2.onnx --name fraud")
	s.as(t, s.owner, 2, "model activate fraud", s.v2, "--tenants=")
	s.as(t, s.owner, 0, "model activate fraud", s.v2, "--tenants insurer-01")
	s.scores(t, "insurer-01", "fraud", "during", s.v2)
	s.scores(t, "insurer-02", "fraud", "during", s.v1)
	s.as(t, s.owner, 1, "model retire fraud", s.v2)
	if seen := s.as(t, s.Layout.Tenants["insurer-02"], 0, "model list").Models; bytes.Contains(seen, []byte("secret")) {
		t.Errorf("another tenant sees %s", seen)
	}
}

func (s *story) retire(t *testing.T) {
	s.Run(t, 0, nil, "backup --dir cluster --out backup")
	e2e.Eventually(t, func() bool { return !s.as(t, s.admin, 0, "status").LastBackup.IsZero() })
	stored, backedUp := s.files(), s.count("backup/archive/blobs/*")
	s.as(t, s.owner, 0, "model activate fraud", s.v2)
	s.as(t, s.owner, 0, "model retire fraud", s.v1)
	s.as(t, s.owner, 0, "model activate secret", s.v2, "--tenants insurer-01")
	e2e.Eventually(t, func() bool { return s.files() < stored })
	s.AwaitProvers(t, 3) // and so for sound stores
	if s.Run(t, 0, nil, "backup --dir cluster --out backup"); s.count("backup/archive/blobs/*") != backedUp-2 {
		t.Error("the backup has kept the ONNX file, or the compiled model")
	}
	s.Run(t, 0, nil, "fsck backup")

	e2e.Check(t, s.Close())
	for _, node := range s.Layout.Nodes {
		if node.Role == cluster.Store {
			s.Run(t, 0, nil, "fsck", node.Data)
		}
		e2e.Check(t, os.RemoveAll(node.Data))
	}
	if s.loseDatabase != nil {
		s.loseDatabase()
	}
	s.Run(t, 0, nil, "restore backup --dir cluster --accept-loss")
	s.StartAll(t)
	var models []api.Model
	e2e.Check(t, json.Unmarshal(s.as(t, s.owner, 0, "model list").Models, &models))
	if fraud, secret := models[0], models[1]; !slices.Equal(fraud.Retired, []receipt.Digest{s.v1}) || len(fraud.Versions) != 1 ||
		secret.Canary["insurer-01"] != s.v2 || len(secret.Tenants) != 1 {
		t.Errorf("after a restore: %+v", models)
	}
	s.as(t, s.owner, 1, "model activate fraud", s.v1)
	e2e.Check(t, os.WriteFile(s.Path("receipt"), s.everywhere(t, s.Layout.Tenants["insurer-02"], 200, "GET", "/v1/requests/during/receipt", ""), 0o600))
	s.Run(t, 0, nil, "verify receipt --model", s.v1)
	s.Run(t, 0, nil, "audit --dir cluster --model", s.v1, "--model", s.v2)
	s.outside(t, "next-regulator")

	s.as(t, s.owner, 0, "model publish v1.onnx --name secret --all-tenants --activate")
	s.scores(t, "insurer-02", "secret", "back", s.v1)

	s.Run(t, 0, nil, "keys replace admin-token --dir cluster")
	s.takes(t, s.admin, 401)
	s.takes(t, s.Layout.Tenants["insurer-01"], 200)
}
