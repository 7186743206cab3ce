// Package seeded gives a test random numbers that differ from run to run, and that can be drawn again.
// Only tests may import it. It imports nothing of the project.
package seeded

import (
	"hash/fnv"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
)

// variable names the seed of an earlier run. Without it each process chooses its own.
const variable = "SLICEPROOF_SEED"

var fresh = rand.Uint64()

// New returns a generator for one goroutine, and logs its seed. The numbers depend only on that seed, the test's name and the purpose.
func New(t testing.TB, purpose string) *rand.Rand {
	t.Helper()
	seed := fresh
	if text := os.Getenv(variable); text != "" {
		var err error
		if seed, err = strconv.ParseUint(text, 10, 64); err != nil {
			t.Fatalf("%s: %v", variable, err)
		}
	}
	t.Logf("%s=%d draws the same %s again", variable, seed, purpose)
	stream := fnv.New64a()
	stream.Write([]byte(t.Name() + "\n" + purpose))
	return rand.New(rand.NewPCG(seed, stream.Sum64()))
}
