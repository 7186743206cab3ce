package scorefile

// A file of scores that has lost its last rows looks like that of a shorter input, and a folder may well have more receipts than
// its results have rows: a later run was interrupted, or wrote its scores elsewhere. So a run notes which rows it wrote.

import (
	"crypto/sha256"
	"encoding/json/v2"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// OutlinesFile maps the path of each file of scores in a folder of receipts to its Outline.
const OutlinesFile = "outlines.json"

// An Outline is what the receipts can't say of a file's rows. It leaves out how they are spelled, so a file may be saved again.
type Outline struct {
	Tenant string `json:"tenant"`
	Rows   int    `json:"rows"`
	// Digest covers each row's ID, whether it has a score, and its mark.
	Digest receipt.Digest `json:"digest"`
}

// An Outliner makes the Outline of the rows that it is given. Its zero value is ready for use.
type Outliner struct {
	rows int
	hash hash.Hash
}

// Add takes the next row.
func (o *Outliner) Add(r Row) {
	if o.rows++; o.hash == nil {
		o.hash = sha256.New()
	}
	fmt.Fprintf(o.hash, "%q %t %t\n", r.ID, r.HasScore(), r.Saturated == Marked)
}

// Outline returns that of the rows so far.
func (o *Outliner) Outline(tenant string) Outline {
	outline := Outline{Tenant: tenant, Rows: o.rows}
	if o.hash != nil {
		o.hash.Sum(outline.Digest[:0])
	}
	return outline
}

// Outlines returns those that a folder has, by their files' paths from there, with slashes.
func Outlines(dir string) (map[string]Outline, error) {
	const maxSize = 64 << 20
	outlines, path := map[string]Outline{}, filepath.Join(dir, OutlinesFile)
	text, err := receiptdir.ReadFile(path, maxSize)
	if errors.Is(err, fs.ErrNotExist) {
		return outlines, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &outlines)
	}
	if err != nil {
		return nil, fmt.Errorf("%q can't be read: %w", path, err)
	}
	return outlines, nil
}

// Note records a file's outline in a folder, if the file is inside that. The caller must have locked the folder.
func Note(dir, path, tenant string) error {
	return edit(dir, path, func(outlines map[string]Outline, name string) error {
		var rows Outliner
		err := Read(path, rows.Add)
		outlines[name] = rows.Outline(tenant)
		return err
	})
}

// Forget undoes Note.
func Forget(dir, path string) error {
	return edit(dir, path, func(outlines map[string]Outline, name string) error {
		delete(outlines, name)
		return nil
	})
}

func edit(dir, path string, change func(outlines map[string]Outline, name string) error) error {
	from, badDir := realPath(dir)
	to, badPath := realPath(filepath.Dir(path))
	name, err := filepath.Rel(from, filepath.Join(to, filepath.Base(path)))
	if err != nil || !filepath.IsLocal(name) {
		return errors.Join(badDir, badPath)
	}
	outlines, _ := Outlines(dir)
	if outlines == nil { // a damaged record must not keep a run from giving its scores
		outlines = map[string]Outline{}
	}
	if err := change(outlines, filepath.ToSlash(name)); err != nil {
		return err
	}
	if len(outlines) == 0 {
		return os.RemoveAll(filepath.Join(dir, OutlinesFile))
	}
	text, err := json.Marshal(outlines, json.Deterministic(true))
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, OutlinesFile), text, []byte("\n"))
}

// realPath gives a folder one name. Otherwise a run that reached a file through a link would leave the outline of its old rows.
func realPath(dir string) (string, error) {
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}
