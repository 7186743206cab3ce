package remote

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
)

func TestAGrantForTenVersionsOfEachTenantFitsItsReply(t *testing.T) {
	g := admission.Grant{Terms: map[[32]byte]admission.Terms{}, Held: map[string]float64{}}
	for i := range 20_000 {
		g.Terms[[32]byte{byte(i), byte(i >> 8)}], g.Held[fmt.Sprintf("%0128d", i/10)] = admission.Terms{Price: 0.1}, 0.1
	}
	if size := int64(len(codec.Marshal(GrantReply{Grant: &g}))); size > cmp.Or(GrantCall.MaxReply, 1<<20) {
		t.Errorf("it has %d bytes", size)
	}
}
