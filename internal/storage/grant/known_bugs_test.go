package grant

import (
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestTwoThousandTenantsMayReplaceTheirTokensEachQuarterForTenYears(t *testing.T) {
	knownbug.Expect(t, "AC18")
	l := Ledger{Tokens: &store.Tokens{}}
	for i := range 2000 * 40 {
		name := fmt.Sprint("token-", i)
		l.Merge(Issue(api.Token{Name: name, Role: api.Tenant, Tenant: fmt.Sprint("insurer-", i%2000)}, cluster.HashToken(name), ""))
	}
	if err := l.CheckRoom(store.Tokens{}); err != nil {
		t.Error(err)
	}
}
