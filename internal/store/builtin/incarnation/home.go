package incarnation

// A stopped store's folder looks the same whether or not a copy of it has run since. So a store that runs in the
// operator's folder writes that place into its data, and a copy removes the file from the original before it runs.
// A command that inspects the operator's folder can then tell that it sees the store's last state.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
)

const homeName = "home"

// AtHome reports whether a store last ran from this very folder, and no copy of it has run since.
func AtHome(data string) bool {
	home, err := os.ReadFile(filepath.Join(data, homeName))
	if err != nil {
		return false
	}
	there, badThere := os.Stat(string(home))
	here, badHere := os.Stat(data)
	return badThere == nil && badHere == nil && os.SameFile(there, here)
}

// MoveIn must succeed before a store runs. It fails after End, and for a copy that has left the operator's folder and can't tell the original so.
func MoveIn(config *cluster.Config) error {
	ended := filepath.Join(config.Data, endedName)
	if _, err := os.Stat(ended); err == nil {
		return fmt.Errorf("the cluster has moved to external storage, so %s must not run: restart the gateways instead. "+
			"To give that move up, remove %s", config.Name, ended)
	}
	if AtHome(config.Data) {
		return nil
	}
	path := filepath.Join(config.Data, homeName)
	home, err := os.ReadFile(path)
	if err == nil {
		err = leave(string(home))
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	// If the file can't be written or removed here, the folder is only not at home.
	switch {
	case isOperators(filepath.Join(filepath.Dir(config.Path), "..")): // the operator's whole folder may have moved, so the original need not exist
		if data, err := filepath.Abs(config.Data); err == nil {
			durable.WriteFile(path, []byte(data))
		}
	case err == nil:
		os.Remove(path)
	default:
		return fmt.Errorf("%s last ran from %s, in the operator's folder, and can't note there that it has left (%w). So that "+
			"no command takes that old data for the store's, remove the file %q from it, and then remove %s", config.Name, home, err, homeName, path)
	}
	return nil
}

func isOperators(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, string(cluster.Admin), cluster.ConfigFile))
	return err == nil
}

// leave takes the original for gone only if the operator's folder can be seen without it. Otherwise it may be on another host.
func leave(home string) error {
	if err := os.Remove(filepath.Join(home, homeName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := durable.SyncDir(home)
	if errors.Is(err, fs.ErrNotExist) && isOperators(filepath.Join(home, "..", "..")) {
		return nil
	}
	return err
}

const endedName = "moved-to-external-storage"

// End keeps a store from running again, since whatever it confirmed would be missing from the storage that has taken its place.
func End(data string) error { return durable.WriteFile(filepath.Join(data, endedName)) }
