package synth

import (
	"fmt"
	"math/rand/v2"
)

// A Listing is one of an exchange's models.
type Listing struct {
	Name string
	// Group is "large", "busy" or "quiet" in an exchange, and otherwise "in-line".
	Group string
	// Share is its part of all requests, if the exchange has all three groups.
	Share float64
	// Generate returns the ONNX file of one of its versions, which differ only in their weights.
	Generate func(version uint64) []byte
}

const (
	busyModels                       = 11
	largeShare, busyShare, restShare = 0.5, 0.4865, 0.0135
)

// Exchange lists n models, as a national exchange has 200. One of 60M parameters has half of the requests.
// Eleven more are busy, and the rest share 1.35%. Within a group the k-th has a share of 1/k. A third are trees, and
// the others are networks of up to 2M parameters. The seed decides all but the large one's shape.
func Exchange(n int, seed uint64) []Listing {
	random := rand.New(rand.NewPCG(seed, 2))
	large := Large
	large.Seed = seed
	listings := []Listing{{Group: "large", Share: largeShare, Generate: large.version}}
	group := func(name string, count int, share float64) {
		harmonic := 0.0
		for k := range count {
			harmonic += 1 / float64(k+1)
		}
		for k := range count {
			listings = append(listings, Listing{Group: name, Share: share / harmonic / float64(k+1), Generate: drawModel(random, len(listings))})
		}
	}
	group("busy", min(n-1, busyModels), busyShare)
	group("quiet", n-len(listings), restShare)
	for i := range listings {
		listings[i].Name = fmt.Sprintf("exchange-%d-%d", seed, i)
	}
	return listings
}

func drawModel(random *rand.Rand, place int) func(version uint64) []byte {
	if place%3 == 1 {
		return drawForest(random)
	}
	return drawNetwork(random, 9)
}

func drawForest(random *rand.Rand) func(version uint64) []byte {
	first := Forest{Inputs: 20 + random.IntN(100), Trees: 50 + random.IntN(451), Depth: 4 + random.IntN(4), Seed: random.Uint64()}
	return func(version uint64) []byte {
		f := first
		f.Seed += version << 32
		return f.Generate()
	}
}

// drawNetwork draws the parameters from so many doublings of 4,000, with as many networks in each.
func drawNetwork(random *rand.Rand, doublings int) func(version uint64) []byte {
	s := Sized((4000+random.IntN(3800))<<random.IntN(doublings), 3+random.IntN(6))
	s.Seed = random.Uint64()
	return s.version
}

func (s Spec) version(n uint64) []byte {
	s.Seed += n << 32
	return Generate(s)
}
