package poseidon2

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The vector is test_default_koalabear_poseidon2_width_16 in Plonky3.
func TestPermuteMatchesPlonky3(t *testing.T) {
	in := [Width]uint32{
		894848333, 1437655012, 1200606629, 1690012884, 71131202, 1749206695, 1717947831, 120589055,
		19776022, 42382981, 1831865506, 724844064, 171220207, 1299207443, 227047920, 1783754913,
	}
	want := [Width]uint32{
		1934285469, 604889435, 133449501, 1026180808, 1830659359, 176667110, 1391183747, 351743874,
		1238264085, 1292768839, 2023573270, 1201586780, 1360691759, 1230682461, 748270449, 651545025,
	}
	var state [Width]field.Elem
	for i, n := range in {
		state[i] = field.New(n)
	}
	Permute(&state)
	for i, x := range state {
		if x.Uint32() != want[i] {
			t.Fatalf("got %v, want %v", state, want)
		}
	}
}
