package scorefile

import (
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestNoTwoColumnsOfScoresShareAName(t *testing.T) {
	for second, want := range map[string]string{"y": "x_0,x_1,y", "x_1": "x[0],x[1],x_1[0]", "error": "x[0],x[1],error[0]"} {
		got := strings.Join(Header([]receipt.Tensor{{Name: "x", Data: []float64{1, 2}}, {Name: second, Data: []float64{3}}}), ",")
		if got != TableStart+want+TableEnd {
			t.Errorf("beside %s: %s", second, got)
		}
	}
}
