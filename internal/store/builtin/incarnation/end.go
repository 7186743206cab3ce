package incarnation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
)

const endedName = "moved-to-external-storage"

// End keeps a stopped store from running again, since whatever it confirmed would be missing from the storage that has taken its place.
func End(data string) error { return durable.WriteFile(filepath.Join(data, endedName)) }

// CheckNotEnded must succeed before a store runs.
func CheckNotEnded(config *cluster.Config) error {
	if _, err := os.Stat(filepath.Join(config.Data, endedName)); err == nil {
		return fmt.Errorf("the cluster has moved to external storage, so %s must not run: finish that move, and restart the gateways instead",
			config.Name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
