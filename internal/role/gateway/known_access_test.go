package gateway

import (
	"errors"
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAGatewayWithNoLeaseShowsARetiredAdminsTokenNothing(t *testing.T) {
	knownbug.Expect(t, "U14")
	h := newHarness(t)
	h.StopStore("store-1")
	path := h.Config("gateway-1").Keys
	old, err := os.ReadFile(path)
	_, replacing := deploy.ReplaceKey(t.Context(), h.Dir, deploy.AdminToken, nil)
	_, retiring := deploy.RetireKey(t.Context(), h.Dir, deploy.AdminToken, true)
	h.must(errors.Join(err, replacing, retiring, os.WriteFile(path, old, 0o600)))
	if h.start().call(tokens.Admin, "GET /v1/admin/status", "").code == 200 {
		t.Error("a gateway from an old folder shows it the status")
	}
}
