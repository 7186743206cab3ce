package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A file is a receipt that has yet to be read.
type file struct {
	place
	// listed is the request that a folder's list says it is for, if it is in one.
	listed receiptdir.Key
	read   func(context.Context) (receipt.Parts, error)
	// logged verifies the receipt's inclusion file. It is nil if none was kept.
	logged func(context.Context, Options, receipt.Parts) (_ *logproof.Logged, witnessedAt time.Time, _ error)
}

// A place is a file, and a line of it unless that is 0.
type place struct {
	path string
	line int
}

func (p place) String() string {
	if p.line == 0 {
		return strconv.Quote(p.path)
	}
	return fmt.Sprintf("%q, line %d", p.path, p.line)
}

// A Holder is a file of one receipt, or some of those in a folder that submit wrote.
type Holder iter.Seq[file]

// Receipts lists what holds receipts in dir and below it.
func Receipts(dir string) (holders []Holder, _ error) {
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", dir)
	}
	listed := map[string]bool{}
	err := walk(dir, map[string]bool{}, func(path string) error {
		switch parent := filepath.Dir(path); {
		case filepath.Ext(path) == ".receipt":
			holders = append(holders, single(path))
		case !listed[parent] && (filepath.Base(path) == receiptdir.ListFile || strings.HasSuffix(path, receiptdir.PackedSuffix)):
			more, err := lists(parent)
			listed[parent], holders = true, append(holders, more...)
			return err
		}
		return nil
	})
	return holders, err
}

func single(path string) Holder {
	return func(yield func(file) bool) {
		yield(file{place: place{path, 0}, read: func(context.Context) (receipt.Parts, error) {
			whole, err := receiptdir.ReadFile(path, receipt.MaxSize)
			if err != nil {
				return receipt.Parts{}, err
			}
			return receipt.PartsOf(whole)
		}})
	}
}

// lists divides a folder, so that an audit can show its progress without first unpacking it all.
func lists(dir string) (holders []Holder, _ error) {
	folder := receiptdir.Look(dir)
	pages, err := folder.Pages()
	for _, page := range pages {
		holders = append(holders, entries(dir, folder, page))
	}
	for _, name := range folder.Lists {
		holders = append(holders, entries(dir, folder, folder.Packed(name)))
	}
	return holders, err
}

func entries(dir string, folder *receiptdir.Reader, list iter.Seq2[*receiptdir.Entry, error]) Holder {
	return func(yield func(file) bool) {
		for e, err := range list {
			f := file{place: place{dir, 0}, read: func(context.Context) (receipt.Parts, error) { return receipt.Parts{}, err }}
			if err == nil {
				f = file{place: place{filepath.Join(dir, e.List), e.Line}, listed: e.Key, read: func(ctx context.Context) (receipt.Parts, error) {
					if _, err := folder.Inclusion(ctx, e); err != nil && e.Leaf != nil {
						return receipt.Parts{}, fmt.Errorf("its inclusion file: %w", err)
					}
					return folder.Parts(ctx, e)
				}}
			}
			if err == nil && e.Leaf != nil {
				f.logged = func(ctx context.Context, o Options, parts receipt.Parts) (*logproof.Logged, time.Time, error) {
					return folder.Logged(ctx, o.LogKey, o.Witnesses, e, parts)
				}
			}
			if !yield(f) {
				return
			}
		}
	}
}

// windows yields the holders' files, a window of them at a time, with the number of holders that are then done.
func windows(holders []Holder) iter.Seq2[int, []file] {
	return func(yield func(int, []file) bool) {
		var part []file
		for i, holder := range holders {
			for f := range holder {
				if part = append(part, f); len(part) < window {
					continue
				}
				if !yield(i, part) {
					return
				}
				part = nil
			}
		}
		yield(len(holders), part)
	}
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

// A checked is a receipt that has been verified.
type checked struct {
	*receipt.Result
	parts receipt.Parts
	time  time.Time // is zero unless its inclusion file has been verified too
	// witnessedAt is zero unless witnesses were given.
	witnessedAt time.Time
}

func (o Options) verifyFile(ctx context.Context, verifier *receipt.Verifier, f file) (*checked, error) {
	parts, err := f.read(ctx)
	if err == nil {
		err = o.approve(parts.NamedModel())
	}
	if err != nil {
		return nil, err
	}
	result, err := verifier.VerifyParts(parts, receipt.Expect{Model: parts.NamedModel(), Tenant: f.listed.Tenant, ID: f.listed.ID})
	if err == nil && f.logged == nil && len(o.Witnesses) > 0 {
		return nil, errors.New("it has no inclusion file, and so no witness's date")
	}
	if err != nil || o.LogKey == nil || f.logged == nil {
		return &checked{Result: result, parts: parts}, err
	}
	logged, witnessedAt, err := f.logged(ctx, o, parts)
	if err != nil {
		return nil, fmt.Errorf("its inclusion file: %w", err)
	}
	return &checked{result, parts, logged.Time, witnessedAt}, nil
}
