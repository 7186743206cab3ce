package main

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestAModelsFirstVersionIsNeverItsSuccessor(t *testing.T) {
	first, successor := receipt.Digest{1}, receipt.Digest{2}
	s := shelf{next: []edition{{commitment: successor}}}
	for range 100 { // since a map's order is random
		if got := s.firstOf(load.Model{Versions: map[receipt.Digest]*model.Model{first: nil, successor: nil}}); got != first {
			t.Fatal("the first version is", got)
		}
	}
}
