// Package planted is bugs that the checker must catch. Each is a few edits of the
// system's source, which `go build -overlay` applies without touching a file. The
// system has no switch for any of them. Of the project it imports only history.
package planted

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A Bug breaks one promise.
type Bug struct {
	Name, Story string
	Breaks      history.Promise
	Shows       string // words of the violation, where another bug could break the same promise
	Run         string // the flags of the run that should catch it
	Scene       string // or else a script of the second checker, and its arguments
	Edits       []Edit
}

// An Edit replaces text that occurs once in a file.
type Edit struct{ File, Old, New string }

// Apply returns the changed files of the source tree at root, by their paths.
func (b Bug) Apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.Edits {
		path := filepath.Join(root, e.File)
		if _, edited := files[path]; !edited {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			return nil, fmt.Errorf("the bug %s must follow the code: %s has %q %d times", b.Name, e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files, nil
}

// Build writes dir/sliceproof, from the source tree at root with the bug and the dials in it.
// The zero Bug builds the system as it is.
func (b Bug) Build(ctx context.Context, root, dir string) (binary string, err error) {
	files, err := b.Apply(root)
	if err != nil {
		return "", err
	}
	goroot, err := linkGoroot(ctx, dir)
	if err != nil {
		return "", err
	}
	defer os.Remove(goroot)
	library, err := Bug{Name: "dials", Edits: dialEdits}.Apply(goroot)
	if err != nil {
		return "", err
	}
	maps.Copy(files, library)
	binary = filepath.Join(dir, "sliceproof")
	return binary, b.compile(ctx, root, dir, files, []string{"GOROOT=" + goroot, "GOTOOLCHAIN=local"}, "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/sliceproof")
}

// linkGoroot returns another path to Go's own source. A fetched toolchain is in the module cache, where go refuses an overlay.
func linkGoroot(ctx context.Context, dir string) (string, error) {
	goroot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	link, err := filepath.Abs(filepath.Join(dir, "goroot"))
	if err != nil {
		return "", err
	}
	os.Remove(link) // which a build that was killed has left
	return link, os.Symlink(strings.TrimSpace(string(goroot)), link)
}

// Compile builds only the packages that the bug changes, which is enough to show that Build would succeed.
func (b Bug) Compile(ctx context.Context, root, dir string) error {
	files, err := b.Apply(root)
	if err != nil {
		return err
	}
	var packages []string
	for path := range files {
		packages = append(packages, filepath.Dir(path))
	}
	return b.compile(ctx, root, dir, files, nil, packages...)
}

// compile runs go build with the given files in place of their originals, and keeps them in dir.
func (b Bug) compile(ctx context.Context, root, dir string, files map[string]string, env []string, args ...string) error {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s.txt", len(replace), filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o666); err != nil {
			return err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // it is plain data
	overlayFile := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(overlayFile, overlay, 0o666); err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", append([]string{"build", "-overlay", overlayFile}, args...)...)
	build.Dir, build.Env = root, append(os.Environ(), env...)
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building with the bug %s: %w\n%s", b.Name, err, out)
	}
	return nil
}
