package load

import (
	"fmt"
	"reflect"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

// checkRows scores are checked together, since a run of the model on one row
// costs nearly as much as on dozens: it has to read all of the weights.
const checkRows = 512

// A score is a verified result that has yet to be compared with the model.
type score struct {
	card   *receipt.Card
	claim  receipt.Claim
	result *client.Result
	record *record
}

func (r *run) checkScores() {
	queued := map[receipt.Digest][]score{}
	for s := range r.scores {
		version := s.result.Model
		if queued[version] = append(queued[version], s); len(queued[version]) == checkRows {
			check(version, queued[version])
			delete(queued, version)
		}
	}
	for version, scores := range queued {
		check(version, scores)
	}
}

func check(version receipt.Digest, scores []score) {
	inputs := make([][]byte, len(scores))
	for i, s := range scores {
		inputs[i] = s.claim.Codes
	}
	for i, codes := range scores[0].record.model.Versions[version].Run(inputs) {
		s := scores[i]
		if want := s.card.Dequantize(codes); !sameOutputs(s.result.Outputs, want) {
			s.record.fate = wrong
			s.record.err = fmt.Errorf("request %s was proved to give %v, and the model gives %v", s.result.ID, s.result.Outputs, want)
		}
	}
}

// sameOutputs compares the spellings too, since a NaN is not equal to itself.
func sameOutputs(a, b []receipt.Tensor) bool {
	return reflect.DeepEqual(a, b) || fmt.Sprintf("%#v", a) == fmt.Sprintf("%#v", b)
}
