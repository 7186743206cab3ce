package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// Storage is a running database, with its standby, and a bucket.
type Storage struct {
	*servers.Pair
	Bucket servers.Bucket
}

// StartStorage starts PostgreSQL and SeaweedFS until the test ends. It skips the test if make test has not installed them.
func StartStorage(t *testing.T) *Storage {
	Python(t)
	dir, port := t.TempDir(), func() int { return Must(deploy.FreePort()) }
	s := &Storage{Bucket: servers.Bucket{Dir: filepath.Join(dir, "bucket"), Host: "127.0.0.1"}}
	for i := range s.Bucket.Ports {
		s.Bucket.Ports[i] = port()
	}
	t.Cleanup(Must(s.Bucket.Start(context.Background())))
	s.Pair = Must(servers.StartPair(context.Background(), dir, "127.0.0.1", [2]int{port(), port()}))
	t.Cleanup(s.Stop)
	return s
}

// Flags creates a database, and returns the flags of init that name it and the bucket.
func (s *Storage) Flags(t *testing.T, name string) string {
	Check(t, s.Primary.Create(t.Context(), name))
	return fmt.Sprint("--database ", servers.URL(name, s.Primary), " --blobs ", s.Bucket.URL())
}
