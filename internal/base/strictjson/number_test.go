package strictjson

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func checkNumber(t *testing.T, text string) {
	want, err := strconv.ParseFloat(text, 64)
	valid := err == nil && json.Valid([]byte(text))
	for _, after := range []string{"", ",12345678"} {
		got, end, ok := number([]byte(text+after), 0)
		if (ok && end == len(text)) != valid || valid && math.Float64bits(got) != math.Float64bits(want) {
			t.Fatalf("%q: got %v up to %d, %t; want %v, %t", text, got, end, ok, want, valid)
		}
	}
}

func FuzzANumberIsReadAsStrconvReadsIt(f *testing.F) {
	for text := range strings.FieldsSeq(`0 -0 -0.000 - . 01 1. .5 +1 1e 1E+2 1e-400 1e999 0.00000000000000000000000000012 1_0 0.0x 1:345678
		9007199254740993 9007199254740993.001 4503599627370496.5 4503599627370497.5 9999999999999999999 18446744073709551616 18446744073709551616.5`) {
		f.Add(text)
	}
	f.Fuzz(checkNumber)
}

func TestNumbersRoundAsStrconvRoundsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300_000 {
		digits := strings.Repeat("0", random.IntN(12)) + fmt.Sprint(random.Uint64()>>random.IntN(64))
		checkNumber(t, "0."+digits)
		checkNumber(t, fmt.Sprint("-", random.Uint64()>>random.IntN(64), ".", digits[random.IntN(len(digits)):]))
		checkNumber(t, strconv.FormatFloat(float64(float32(random.NormFloat64())), 'g', -1, 64))
		// These lie on and beside the midpoints between floats.
		checkNumber(t, fmt.Sprint(1<<51+random.Uint64N(3<<51), []string{".25", ".249", ".251", ".5", ".499", ".501", ".75"}[random.IntN(7)]))
	}
}
