package modelfile

// A version needs all its files until it has been retired under every name. This file finds those that lack one, for backups and fsck.

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Lacking returns a line for each version that needs other files than those listed. It reads only the lists of the pieces.
func Lacking(ctx context.Context, catalog *store.Catalog, files []store.FileBlobs, blobs store.Blobs) (problems []string) {
	listed := map[store.ModelKey][]store.Digest{}
	for _, file := range files {
		listed[file.File] = file.Blobs
	}
	for name, versions := range catalog.Published {
		for _, model := range versions {
			has := func(file string) bool { _, ok := listed[store.ModelKey{Model: model, Name: file}]; return ok }
			read := func(file string) (data []byte, _ error) {
				for _, hash := range listed[store.ModelKey{Model: model, Name: file}] {
					blob, err := blobs.Get(ctx, store.Blob{Hash: hash})
					if err != nil {
						return nil, err
					}
					data = append(data, blob...)
				}
				return data, nil
			}
			if life := catalog.Lives[model]; life.Gone() {
				continue
			} else if complete, err := Complete(life, has, read); err != nil {
				problems = append(problems, fmt.Sprintf("the list of the pieces of version %x of %s: %v", model, name, err))
			} else if !complete {
				problems = append(problems, fmt.Sprintf("version %x of %s has lost files: publish the same file again, or retire the version", model, name))
			}
		}
	}
	slices.Sort(problems)
	return problems
}
