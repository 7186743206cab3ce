package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/receipt"
)

// Receipts lists the files named *.receipt in dir and below it.
func Receipts(dir string) (paths []string, _ error) {
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", dir)
	}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) == ".receipt" {
			paths = append(paths, filepath.Join(dir, path))
		}
		return err
	})
	return paths, err
}

// Files verifies receipts. Nothing in them can show that another was left out: only
// a Log can.
func Files(ctx context.Context, paths []string, o Options) (*Report, error) {
	type request struct {
		model      receipt.Digest
		tenant, id string
	}
	var verifier receipt.Verifier
	report, seen, done := newReport(), map[request]bool{}, 0
	for part := range slices.Chunk(paths, window) {
		results, errs := make([]*receipt.Result, len(part)), make([]error, len(part))
		parallel.For(len(part), func(i int) {
			if ctx.Err() == nil {
				results[i], errs[i] = o.verifyFile(&verifier, part[i])
			}
		})
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for i, r := range results {
			if errs[i] != nil {
				report.problem("%q: %v", part[i], errs[i])
				continue
			}
			report.verified(r.Model, r.Tenant, 1)
			key := request{r.Model, r.Tenant, r.ID}
			if seen[key] {
				report.Repeats++
			}
			seen[key] = true
		}
		done += len(part)
		o.progress(done, len(paths))
	}
	return report, nil
}

func (o Options) verifyFile(verifier *receipt.Verifier, path string) (*receipt.Result, error) {
	file, err := readReceipt(path)
	if err != nil {
		return nil, err
	}
	model, err := receipt.NamedModel(file)
	if err == nil {
		err = o.approve(model)
	}
	if err != nil {
		return nil, err
	}
	return verifier.Verify(file, receipt.Expect{Model: model})
}

// readReceipt looks before it opens, since a pipe would never let the audit end.
func readReceipt(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > receipt.MaxSize {
		return nil, errors.New("it is too large for a receipt, or not a plain file")
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	file := make([]byte, info.Size())
	_, err = io.ReadFull(f, file)
	return file, err
}
