package submit

// This file has the one rule for the file of results and the table of scores: a file is replaced only by one that still has each of
// its scores. The rule compares the two files, so it holds whatever has become of the IDs, the job's name, the folder or the network.

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
)

// A score is what a file says of one request that has a result.
type score struct {
	Line                    // with no outputs, and only what that kind of file has
	version, outputs string // as the file spells them
}

// keys has the ways to know a score again: by its values, or where the file has a fingerprint, as the same request's with
// the same version or the same outputs. So a line in which either was damaged can be mended.
func (s score) keys() []string {
	id := s.Tenant + "\n" + s.ID + "\n"
	if s.Fingerprint == nil {
		return []string{id + s.version + s.outputs}
	}
	id += string(s.Fingerprint[:])
	return []string{id + s.outputs, id + s.version + s.ModelName}
}

// A scoreFile is the file of results, or the table of scores.
type scoreFile struct {
	path  string
	kind  string // is also the name of its flag
	start string // begins every such file that is not empty
	parse func(file io.Reader, take func(score) error) error
}

var errOtherKind = errors.New("it is another kind of file")

// each passes take the scores of the file at path, if there is one.
func (f scoreFile) each(path string, take func(score) error) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a plain file, so it can't take the %s", path, f.kind)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text := bufio.NewReaderSize(file, 1<<16)
	if start, _ := text.Peek(len(f.start)); string(start) != f.start {
		err = errOtherKind
	} else {
		err = f.parse(text, take)
	}
	if err == errOtherKind {
		return fmt.Errorf("%s is not a file of %s: remove it, or name another file for these", path, f.kind)
	}
	return err
}

// replace writes a file anew in one step, unless that would lose a score. The folder has no outline of the file meanwhile, so that
// a crash can't leave the outline of other rows.
func (r *run) replace(f scoreFile, fill func(io.Writer) error) error {
	err := durable.ReplaceIf(f.path, fill, func(draft string) error {
		if err := r.checkNoScoreIsLost(f, draft); err != nil {
			return err
		}
		return scorefile.Forget(r.Out, f.path)
	})
	if err != nil {
		return err
	}
	return scorefile.Note(r.Out, f.path, r.Config.Tenant)
}

func (r *run) checkNoScoreIsLost(f scoreFile, draft string) error {
	if _, err := os.Lstat(f.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var keys idHashes
	err := f.each(draft, func(s score) error {
		bare := score{Line{Tenant: s.Tenant, ID: s.ID}, s.version, s.outputs} // since an old line may have no fingerprint
		for _, key := range slices.Compact(append(bare.keys(), s.keys()...)) {
			keys = keys.with(key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(keys)
	return f.each(f.path, func(old score) error {
		if slices.ContainsFunc(old.keys(), keys.has) {
			return nil
		}
		return fmt.Errorf("%s has a score for %s that would be lost, so keep that file and name another with --%s. Now %w", f.path, old.ID, f.kind, r.fate(old.ID))
	})
}

// fate says why an ID no longer has its score.
func (r *run) fate(id string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.expiry != nil {
		return r.expiry
	}
	if i := slices.IndexFunc(r.summary.Refusals, func(line Line) bool { return line.ID == id }); i >= 0 {
		return errors.New("it would get none: " + r.summary.Refusals[i].Error)
	}
	return errors.New("that ID is missing, or has other values, another salt or another model")
}

// readOldScores notes the results that the operator is held to, and their marks. It also stops a run before anything is sent, if the IDs alone
// show that a file could not be replaced.
func (r *run) readOldScores() error {
	mayHave := func(id string) bool { return r.input.ids[id] }
	if r.Name != "" {
		mayHave = regexp.MustCompile(`^` + regexp.QuoteMeta(r.Name) + `(\.[0-9]+)?/`).MatchString
	}
	other := func(f scoreFile) error {
		return fmt.Errorf("%s holds the %s of another input: remove it, or name another file for these", f.path, f.kind)
	}
	keepMark := func(s score) {
		if s.Saturated == scorefile.Marked {
			r.oldMarks = r.oldMarks.with(s.ID)
		}
	}
	defer func() { slices.Sort(r.oldMarks) }()
	results, table := r.resultsFile(), r.tableFile()
	err := results.each(results.path, func(s score) error {
		if s.Tenant != r.Config.Tenant || !mayHave(s.ID) {
			return other(results)
		}
		if r.Name == "" {
			r.scored[s.ID] = s.Line
		}
		keepMark(s)
		return nil
	})
	if err != nil || r.Scores == "" {
		return err
	}
	return table.each(table.path, func(s score) error {
		if !mayHave(s.ID) {
			return other(table)
		}
		keepMark(s)
		return nil
	})
}
