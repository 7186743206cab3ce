package client

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestAShortenedValueIsTheSameFloat32InNineDigits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []float64{0, math.Copysign(0, -1), -1e-60, 0.1, 7.038531e-26, math.SmallestNonzeroFloat32, math.MaxFloat32, math.Inf(1)}
	for range 200_000 {
		values = append(values, float64(math.Float32frombits(random.Uint32())), random.NormFloat64())
	}
	for _, v := range values {
		short := shorten(v)
		digits, _, _ := strings.Cut(strconv.FormatFloat(math.Abs(short), 'e', -1, 64), "e")
		same := math.Float32bits(float32(short)) == math.Float32bits(float32(v))
		if unchanged := math.Float64bits(short) == math.Float64bits(v); !same || math.Abs(v) < 1e38 && len(digits) > 10 || !(math.Abs(v) < 1e38) && !unchanged {
			t.Fatalf("%v becomes %v", v, short)
		}
	}
}

func claimOfAThousandValues() receipt.Request {
	random, claim := rand.New(rand.NewPCG(1, 2)), receipt.Tensor{Name: "x", Datatype: "FP32", Shape: []int{1, 1000}}
	for range 1000 {
		claim.Data = append(claim.Data, float64(float32(random.NormFloat64())))
	}
	return receipt.Request{ID: "a", Model: "fraud", Inputs: []receipt.Tensor{claim}}
}

func TestAClaimTakesTwelveBytesAValue(t *testing.T) {
	if body, err := encode(claimOfAThousandValues()); err != nil || len(body) > 12_000 {
		t.Errorf("it takes %d bytes: %v", len(body), err)
	}
}

func BenchmarkEncode(b *testing.B) {
	r := claimOfAThousandValues()
	body, _ := encode(r)
	b.Run("client", func(b *testing.B) {
		for b.Loop() {
			encode(r)
		}
		b.ReportMetric(float64(len(body)), "B/claim")
	})
	b.Run("gateway", func(b *testing.B) {
		for b.Loop() {
			receipt.ParseRequest(body)
		}
	})
}
