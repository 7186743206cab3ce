package receipt

import (
	"encoding/json"
	"fmt"
	"testing"
)

func oneTensor(datatype, data string) *Request {
	const file = `{"inputs": [{"name": "x", "shape": [1, 2], "datatype": %q, "data": %s}]}`
	return must(ParseRequest(fmt.Appendf(nil, file, datatype, data)))
}

// Each row spells one request in several ways, and no two rows are the same request.
func TestTheRawDigestBindsValuesAndNotTheirSpelling(t *testing.T) {
	seen := map[Digest][]string{}
	for _, row := range [][]string{
		{"FP32", `[0.1, 0]`, `[1e-1, -0.0]`, `[0.10000000149011612, -1e-60]`},
		{"FP32", `[0.1, null]`},
		{"FP32", `[null, 0.1]`},
		{"FP32", `[1, 0]`},
		{"FP64", `[1, 0]`, `[1.0, -0]`},
		{"FP64", `[0.1, 0]`},
		{"FP64", `[0.10000000149011612, 0]`},
		{"INT32", `[1, 0]`},
		{"INT32", `[1.5, 0]`},
		{"INT64", `[1, 0]`},
		{"BOOL", `[true, false]`, `[1, 0]`},
		{"BOOL", `[true, true]`},
		{"BYTES", `["ab", ""]`, `["\u0061b", ""]`},
		{"BYTES", `["a", "b"]`},
		{"BYTES", `["😀", "null"]`, `["\ud83d\ude00", "null"]`},
	} {
		want := oneTensor(row[0], row[1]).rawDigest()
		if other, ok := seen[want]; ok {
			t.Errorf("%v and %v have one digest", row, other)
		}
		seen[want] = row
		for _, data := range row[1:] {
			r := oneTensor(row[0], data)
			if r.rawDigest() != want || must(ParseRequest(must(json.Marshal(r)))).rawDigest() != want {
				t.Errorf("%s %s is not %s, or not once it is written out", row[0], data, row[1])
			}
		}
	}
}

// The stores keep fingerprints for good, so a change would make every request conflict with itself.
func TestFingerprintsNeverChange(t *testing.T) {
	r := must(ParseRequest([]byte(sampleRequest)))
	for range 2 {
		if got := r.Fingerprint().String(); got != "d345e45f1438e086459efb513b3efdf7a02af985a10a5094c5394060002a6ecf" {
			t.Errorf("got %s", got)
		}
		r.Inputs[0], r.Inputs[1] = r.Inputs[1], r.Inputs[0]
		r.ID, r.Model = "another", "another"
	}
}

func TestTheFingerprintDoesNotOpenTheInputCommitment(t *testing.T) {
	r := must(ParseRequest([]byte(sampleRequest)))
	claim := must(sampleCard.Quantize(r))
	if (Claim{Codes: claim.Codes, Raw: r.Fingerprint()}).Commitment() == claim.Commitment() {
		t.Error("a reader of the archive can confirm a guess of the codes without the salt")
	}
}

func TestValuesThatSaturateAlikeAreDifferentClaims(t *testing.T) {
	reading := Reading{Scale: 0.01}
	card := &Card{Inputs: []Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Readings: []Reading{reading, reading}}}}
	sent, other := must(card.Quantize(oneTensor("FP32", `[20, 0]`))), must(card.Quantize(oneTensor("FP32", `[1000000, 0]`)))
	if string(sent.Codes) != string(other.Codes) || sent.Commitment() == other.Commitment() {
		t.Error("the two should have the same codes, and different commitments")
	}
}

func TestSaturatedValuesAreListedOnce(t *testing.T) {
	reading := Reading{Scale: 0.5, Zero: 10}
	card := &Card{Inputs: []Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Readings: []Reading{reading, reading}}}}
	for data, want := range map[string]string{`[-5.2, 122.7]`: ``, `[0, 122.8]`: `"x"[1]`, `[-5.3, 1e9]`: `"x"[0], "x"[1]`} {
		if got := must(card.Quantize(oneTensor("FP32", data))).Saturated.String(); got != want {
			t.Errorf("%s saturates at %s, want %s", data, got, want)
		}
	}
}

func TestANumberedRequestsSaltDependsOnItsValues(t *testing.T) {
	last := func(id string, value float64, salt []byte) string {
		names := (&Request{Salt: salt, Inputs: []Tensor{{Name: "x", Datatype: "FP32", Shape: []int{1}, Data: []float64{value}}}}).SaltNames(id)
		return names[len(names)-1]
	}
	if last("0", 1, nil) == last("0", 2, nil) || last("0", 1, nil) == last("1", 1, nil) || last("0", 1, nil) != last("0", 1, []byte{7}) || last("a", 1, nil) != "a" {
		t.Errorf("the names are %s, %s and %s", last("0", 1, nil), last("0", 2, nil), last("a", 1, nil))
	}
}
