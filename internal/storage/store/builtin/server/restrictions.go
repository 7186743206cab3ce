package server

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// returnRestrictions has the stores commit the restrictions that a restore found on this one's host. Of stores that were restored
// apart, only one's state goes on.
func (s *server) returnRestrictions(ctx context.Context, data string) {
	path := filepath.Join(data, builtin.RestrictionsFile)
	var kept store.Tokens
	if cluster.ReadJSON(path, &kept) != nil {
		return
	}
	for _, part := range kept.Parts() {
		for {
			soon, cancel := context.WithTimeout(ctx, callLimit)
			_, err := s.tokens(soon, part)
			if cancel(); err == nil {
				break
			} else if !process.Sleep(ctx, 100*time.Millisecond) {
				return
			}
		}
	}
	os.Remove(path) // or else the next start does it all again
}
