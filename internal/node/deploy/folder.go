package deploy

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// An unfinished cluster is one that Init has begun. The file that says so becomes cluster.json at the end, in one
// step, so a finished cluster never has it.
type unfinished struct {
	// Cluster is its identity, which a database may have recorded already.
	Cluster string `json:"cluster"`
	// Writing says that the keys in the folder are its own, and may be overwritten.
	Writing bool `json:"writing"`
}

const unfinishedFile = LayoutFile + ".unfinished"

var nodeFolder = regexp.MustCompile(`^((store|gateway|scheduler|sealer|prover)-\d+|admin|replica)$`)

// begin refuses a folder that holds any part of another cluster.
func begin(dir string) (u unfinished, _ error) {
	if err := cluster.ReadJSON(filepath.Join(dir, unfinishedFile), &u); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return u, err
	}
	if u.Cluster == "" {
		u.Cluster = rand.Text()
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return u, err
	}
	archives, keys := []string{LayoutFile}, []string{"ca.key", "ca.pem", secretsFile, backupKeyPath("")}
	for _, entry := range entries {
		if name := entry.Name(); nodeFolder.MatchString(name) {
			archives = append(archives, filepath.Join(name, "data", "archive"))
			keys = append(keys, filepath.Join(name, cluster.KeysFile), filepath.Join(name, cluster.ConfigFile))
		}
	}
	if u.Writing {
		keys = nil
	}
	for _, name := range slices.Concat(archives, keys) {
		switch found, err := exists(filepath.Join(dir, name)); {
		case err != nil:
			return u, err
		case found && name == LayoutFile:
			return u, fmt.Errorf("%s already holds a cluster", dir)
		case found:
			return u, fmt.Errorf("%s has no %s, but holds another cluster's %s. To run one node of that cluster, use: sliceproof node --config FOLDER/%s",
				dir, LayoutFile, name, cluster.ConfigFile)
		}
	}
	return u, u.save(dir)
}

func (u unfinished) save(dir string) error {
	return cluster.WriteJSON(filepath.Join(dir, unfinishedFile), u)
}

// finish writes cluster.json, whose presence says that the rest is there.
func (u unfinished) finish(dir string, l *Layout) error {
	path := filepath.Join(dir, unfinishedFile)
	if err := cluster.WriteJSON(path, struct {
		unfinished
		*Layout
	}{u, l}); err != nil {
		return err
	}
	if err := os.Rename(path, filepath.Join(dir, LayoutFile)); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(dir), l.save(dir))
}

// exists returns an error unless the answer is definite.
func exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if isAbsent(err) {
		return false, nil
	}
	return err == nil, err
}

// isAbsent reports whether err says for certain that there is no such file. A service's home may be /dev/null.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// mayHold reports whether dir has one of those files, or can't be seen to lack it.
func mayHold(dir string, files ...string) bool {
	return slices.ContainsFunc(files, func(file string) bool {
		found, err := exists(filepath.Join(dir, file))
		return found || err != nil
	})
}

func sameFolder(a, b string) bool {
	first, badFirst := os.Stat(a)
	second, badSecond := os.Stat(b)
	return badFirst == nil && badSecond == nil && os.SameFile(first, second)
}

// moveTo makes the paths lead into dir, if the folder has been moved or copied there.
func (l *Layout) moveTo(dir string) {
	if l.Dir == "" || sameFolder(l.Dir, dir) {
		return
	}
	move := func(path *string) {
		if rest, ok := strings.CutPrefix(*path, l.Dir+string(filepath.Separator)); ok {
			*path = filepath.Join(dir, rest)
		}
	}
	move(&l.CA)
	for i := range l.Nodes {
		n := &l.Nodes[i]
		move(&n.Config)
		move(&n.Data)
		for j := 1; j < len(n.Argv); j++ { // a copy need not have the program
			move(&n.Argv[j])
		}
	}
	l.CopyOf, l.Dir = append(l.CopyOf, l.Dir), dir
}

// Adopt prepares a folder that was moved or copied for running the given nodes. It refuses while the original still
// holds the data of one of their stores. That may be newer than the copy, and whichever of the two ran second would
// lack the other's results, with no store left to notice. For the same reason, an original that has never run loses
// those stores' founding markers. Any other copy from which this user has run a store counts as an original of that store.
// It also refuses data that is older than a run which CountRun has counted.
func Adopt(dir string, nodes []Node) error {
	record, others, err := adopted(nodes)
	if err != nil {
		return err
	}
	if l, err := Load(dir); err != nil {
		return err
	} else if len(l.CopyOf) == 0 { // it may be an old copy that has been put back where it was made
		_, err := checkOriginals(dir, nil, withoutSpares(others, nodes), nodes)
		return cmp.Or(err, checkRuns(dir, nodes))
	}
	return EditInSteps(dir, func(l *Layout, save func() error) error {
		if err := save(); err != nil { // so that cluster.json has copy_of
			return err
		}
		originals := slices.Clone(others)
		for _, original := range l.CopyOf {
			originals = append(originals, storeFolders(original, nodes)...)
		}
		markers, err := checkOriginals(dir, l.CopyOf, withoutSpares(originals, nodes), nodes)
		if err := cmp.Or(err, checkRuns(dir, nodes)); err != nil {
			return err
		}
		for _, marker := range markers {
			if os.Remove(marker) == nil { // an original that can't be written can't be run either
				durable.SyncDir(filepath.Dir(marker))
			}
		}
		fresh := slices.DeleteFunc(storeFolders(l.Dir, nodes), func(folder string) bool { return slices.Contains(others, folder) })
		if record != "" && len(fresh) > 0 && durable.MakeDir(filepath.Dir(record)) == nil {
			cluster.WriteJSON(record, append(others, fresh...)) // a service's user may have no folder to write in
		}
		unchecked := func(n Node) bool {
			return n.Role == cluster.Store && !slices.ContainsFunc(nodes, func(given Node) bool { return given.Name == n.Name })
		}
		if !slices.ContainsFunc(l.Nodes, unchecked) {
			l.CopyOf = nil
		}
		return nil
	})
}

func storeFolders(dir string, nodes []Node) (folders []string) {
	for _, n := range nodes {
		if n.Role == cluster.Store {
			folders = append(folders, filepath.Join(dir, n.Name))
		}
	}
	return folders
}

// checkOriginals refuses if one of those stores' folders holds its data. It returns the founding markers of those that have never run.
func checkOriginals(dir string, copyOf, originals []string, nodes []Node) (markers []string, _ error) {
	for _, folder := range originals {
		original := filepath.Dir(folder)
		for _, n := range nodes {
			if n.Name != filepath.Base(folder) || sameFolder(folder, filepath.Dir(n.Config)) {
				continue
			}
			held, badHeld := holds(folder, "archive", n)
			unused, badUnused := holds(folder, cluster.FoundingMarker, n)
			if err := cmp.Or(badHeld, badUnused); err != nil {
				return nil, fmt.Errorf("%s is a copy of %s, which may still hold the data of %s: %w. If you are sure that it "+
					`does not, or will never run again, remove it from "copy_of" in %s, and from the list in your configuration's sliceproof/folders`,
					dir, original, n.Name, err, LayoutFile)
			}
			if unused && !sameFolder(filepath.Join(folder, "data"), n.Data) {
				markers = append(markers, filepath.Join(folder, "data", cluster.FoundingMarker))
			}
			if held && !slices.Contains(copyOf, original) {
				return nil, fmt.Errorf("%s has data both in %s and in %s, from where it has run too. One is a copy of the other, and may "+
					"lack results. Run the one that ran last. Rename or delete the other first, and never run it again", n.Name, dir, original)
			}
			if held {
				return nil, fmt.Errorf("%s is a copy of %s, where %s still has its data. If the copy was made after that cluster "+
					"last stopped, rename or delete %[2]s, and never run it again. Otherwise the copy lacks results", dir, original, n.Name)
			}
		}
	}
	return markers, nil
}

// adopted returns the stores' folders that this user has run after a move, and the file that lists them, if there can be one.
// Two copies of a folder that has gone know of each other in no other way.
func adopted(nodes []Node) (record string, folders []string, _ error) {
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Role == cluster.Store })
	if i < 0 {
		return "", nil, nil
	}
	config, err := cluster.LoadConfig(nodes[i].Config)
	if err != nil {
		return "", nil, err
	}
	home, err := os.UserConfigDir()
	if err != nil { // the user has no such folder
		return "", nil, nil
	}
	record = filepath.Join(home, "sliceproof", "folders", filepath.Base(config.Cluster)+".json")
	err = readRecord(record, &folders)
	return record, folders, err
}

// readRecord reads one of the user's files about a cluster's folders, if it exists. One that is damaged, or out of reach, may
// be all that knows of a newer folder.
func readRecord(path string, v any) error {
	if found, err := exists(path); err != nil {
		return fmt.Errorf("%w. That file would tell an old copy of the cluster's folder from the newest. If this user can never "+
			"read there, set HOME or XDG_CONFIG_HOME to a folder of its own", err)
	} else if !found {
		return nil
	}
	if err := cluster.ReadJSON(path, v); err != nil {
		return fmt.Errorf("%w. That file only serves to tell an old copy of the cluster's folder from the newest. If you are sure "+
			"that this folder is the one that ran last, delete the file, and try again", err)
	}
	return nil
}

// holds reports whether folder is that of the store n, and not another cluster's of that name, and has a file in its data.
func holds(folder, file string, n Node) (bool, error) {
	if found, err := exists(filepath.Join(folder, "data", file)); !found {
		return false, err
	}
	there, badThere := cluster.LoadConfig(filepath.Join(folder, cluster.ConfigFile))
	here, badHere := cluster.LoadConfig(n.Config)
	if err := errors.Join(badThere, badHere); err != nil {
		return false, err
	}
	return there.Cluster == here.Cluster, nil
}
