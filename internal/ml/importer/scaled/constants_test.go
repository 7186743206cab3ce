package scaled

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// stretch finds how far a matrix can lengthen a vector, by the power method. It is never too great.
func stretch(values []int16, rows int, random *rand.Rand) (most float64) {
	columns := len(values) / rows
	x, y := make([]float64, columns), make([]float64, rows)
	for j := range x {
		x[j] = random.NormFloat64()
	}
	length := func(v []float64) (sum float64) {
		for _, a := range v {
			sum += a * a
		}
		return math.Sqrt(sum)
	}
	for range 300 {
		clear(y)
		for i, v := range values {
			y[i/columns] += float64(v) * x[i%columns]
		}
		size := length(y)
		if most = max(most, size/length(x)); size == 0 {
			break
		}
		clear(x)
		for i, v := range values {
			x[i%columns] += float64(v) * y[i/columns] / size
		}
	}
	return most
}

func TestASpectralNormIsBoundedClosely(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, entry := range map[string]func(i, j int) float64{
		"zeros":        func(int, int) float64 { return 0 },
		"the greatest": func(int, int) float64 { return math.MinInt16 },
		"rank one":     func(i, j int) float64 { return float64((i%7 - 3) * (j%11 - 5) * 2000) },
		"an identity":  func(i, j int) float64 { return 32767 * float64(1-min(max(i-j, j-i), 1)) },
		"small":        func(int, int) float64 { return float64(random.IntN(3) - 1) },
		"normal":       func(int, int) float64 { return 3000 * random.NormFloat64() },
	} {
		for _, shape := range []tensor.Shape{{2, 2}, {3, 40}, {64, 200}, {maxSpectralRows, maxSpectralRows}} {
			values := make([]int16, shape.Len())
			for at := range values {
				values[at] = int16(entry(at/shape[1], at%shape[1]))
			}
			kept, _ := model.NewShelf(model.HeldBytes).Keep(tensor.Shorts(shape, values))
			c := &constant{kept, map[[2]axes]measures{}}
			gain, _ := (&file{afford: func(int, int) error { return nil }}).measure(c, 1, 2)
			if seen := stretch(values, shape[0], random); float64(gain) < seen*(1-1e-12) || float64(gain) > 1.012*seen+2 {
				t.Errorf("%s, of the shape %v: the bound is %d, and the norm is about %.1f", name, shape, gain, seen)
			}
		}
	}
}
