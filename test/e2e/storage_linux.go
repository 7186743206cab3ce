package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// Storage is a running database, with its standby, and a bucket.
type Storage struct {
	*servers.Pair
	Bucket servers.Bucket
}

func port() int { return Must(deploy.FreePort()) }

// StartBucket starts SeaweedFS until the test ends. It skips the test if make test has not installed that.
func StartBucket(t testing.TB) servers.Bucket {
	Python(t)
	b := servers.Bucket{Dir: filepath.Join(t.TempDir(), "bucket"), Host: "127.0.0.1"}
	for i := range b.Ports {
		b.Ports[i] = port()
	}
	t.Cleanup(Must(b.Start(context.Background())))
	return b
}

// StartStorage is StartBucket, and starts PostgreSQL too.
func StartStorage(t *testing.T) *Storage {
	s, dir := &Storage{Bucket: StartBucket(t)}, t.TempDir()
	s.Pair = Must(servers.StartPair(context.Background(), dir, "127.0.0.1", [2]int{port(), port()}))
	t.Cleanup(s.Stop)
	return s
}

// Flags creates a database, and returns the flags of init that name it and the bucket.
func (s *Storage) Flags(t *testing.T, name string) string {
	Check(t, s.Primary.Create(t.Context(), name))
	return fmt.Sprint("--database ", servers.URL(name, s.Primary), " --blobs ", s.Bucket.URL())
}
