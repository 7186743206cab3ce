package server_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// The tests run hundreds of stores at once.
func TestATestsStoreTakesLittleDisk(t *testing.T) {
	t.Parallel()
	var taken int64
	check(filepath.WalkDir(storetest.Start(t, deploy.Plan{}).Dir, func(path string, _ fs.DirEntry, _ error) error {
		var file syscall.Stat_t
		syscall.Stat(path, &file) // it may have gone
		taken += file.Blocks * 512
		return nil
	}))
	if taken > 32<<20 {
		t.Errorf("it takes %d MiB", taken>>20)
	}
}
