package audit

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A File is a receipt that has yet to be read.
type File struct {
	name string
	// listed is the request that a folder's list says it is for, if it is in one.
	listed receiptdir.Key
	read   func(context.Context) ([]byte, error)
}

// Receipts lists the receipts in dir and below it: the files named *.receipt, and the
// entries of the folders that submit wrote.
func Receipts(dir string) (files []File, _ error) {
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", dir)
	}
	err := walk(dir, map[string]bool{}, func(path string) error {
		switch {
		case filepath.Ext(path) == ".receipt":
			read := func(context.Context) ([]byte, error) { return receiptdir.ReadFile(path, receipt.MaxSize) }
			files = append(files, File{name: strconv.Quote(path), read: read})
		case filepath.Base(path) == receiptdir.ListFile:
			folder, err := receiptdir.Read(filepath.Dir(path))
			if err != nil {
				return err
			}
			for i, e := range folder.Entries {
				read := func(ctx context.Context) ([]byte, error) {
					if _, err := folder.Inclusion(ctx, e); err != nil && e.Leaf != nil {
						return nil, fmt.Errorf("its inclusion file: %w", err)
					}
					return folder.Receipt(ctx, e)
				}
				files = append(files, File{name: fmt.Sprintf("%q, line %d", path, i+1), listed: e.Key, read: read})
			}
		}
		return nil
	})
	return files, err
}

// walk visits each file below dir. It follows symbolic links, but enters no folder twice. A link that leads nowhere is
// an error, since it may stand for a folder on a disk that is not mounted.
func walk(dir string, entered map[string]bool, visit func(path string) error) error {
	resolved, err := filepath.EvalSymlinks(dir)
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil || entered[resolved] {
		return err
	}
	entered[resolved] = true
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path, isDir := filepath.Join(dir, entry.Name()), entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			target, err := os.Stat(path)
			if err != nil {
				return fmt.Errorf("a symbolic link can't be followed: %w", err)
			}
			isDir = target.IsDir()
		}
		if isDir {
			err = walk(path, entered, visit)
		} else {
			err = visit(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Files verifies receipts. Nothing in them can show that another was left out: only
// a Log can.
func Files(ctx context.Context, files []File, o Options) (*Report, error) {
	// A model and an input determine the outputs.
	type scored struct{ model, input receipt.Digest }
	var verifier receipt.Verifier
	report, seen, done := newReport(), map[receiptdir.Key]scored{}, 0
	for part := range slices.Chunk(files, window) {
		results, errs := make([]*receipt.Result, len(part)), make([]error, len(part))
		parallel.For(len(part), func(i int) {
			if ctx.Err() == nil {
				results[i], errs[i] = o.verifyFile(ctx, &verifier, part[i])
			}
		})
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for i, r := range results {
			if errs[i] != nil {
				report.problem("%s: %v", part[i].name, errs[i])
				continue
			}
			key, this := receiptdir.Key{Tenant: r.Tenant, ID: r.ID}, scored{r.Model, r.InputCommitment}
			switch first, repeated := seen[key]; {
			case !repeated:
				seen[key] = this
				report.verified(r.Model, r.Tenant, 1)
			case first == this:
				report.Repeats++
			default:
				report.problem("%s: the request %s of %q has another result too", part[i].name, r.ID, r.Tenant)
			}
		}
		done += len(part)
		o.progress(done, len(files))
	}
	return report, nil
}

func (o Options) verifyFile(ctx context.Context, verifier *receipt.Verifier, f File) (*receipt.Result, error) {
	file, err := f.read(ctx)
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
	return verifier.Verify(file, receipt.Expect{Model: model, Tenant: f.listed.Tenant, ID: f.listed.ID})
}
