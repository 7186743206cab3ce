package plan

import (
	"fmt"
	"testing"
)

// Each of these once refused a light load, was late, or left a prover idle.
func TestWorldsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{370, 497, 1018, 1953, 1955, 2165, 2220, 2522, 2697, 3227, 3499, 10230, 10545, 11243, 31481, 31966, 32341, 40821, 42049, 43569, 50221, 80336} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playWorld(t, seed) })
	}
	t.Run("1201695, with classes", func(t *testing.T) { playWithClasses(t, 1201695) })
	t.Run("31218, with slow seals", func(t *testing.T) { playWithSlowSeals(t, 31218) })
}
