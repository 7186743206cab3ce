package blobs

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// ModelFolder begins the name of every model's file.
const ModelFolder = "models/"

// FileName names the object that holds one of a model's files.
func FileName(model store.Digest, name string) string {
	return fmt.Sprintf("%s%x/%s", ModelFolder, model, url.PathEscape(name))
}

// FileOf undoes FileName. Its result for any other name means nothing.
func FileOf(object string) (file store.ModelKey) {
	model, name, _ := strings.Cut(strings.TrimPrefix(object, ModelFolder), "/")
	digest, _ := hex.DecodeString(model)
	copy(file.Model[:], digest)
	file.Name, _ = url.PathUnescape(name)
	return file
}

// HasFiles reports whether a version has all its files.
func (b *Bucket) HasFiles(ctx context.Context, model store.Digest, life store.Life) (bool, error) {
	listed := map[string]bool{}
	for object, err := range b.List(ctx, FileName(model, ""), "") {
		if err != nil {
			return false, err
		}
		listed[object] = true
	}
	return modelfile.Complete(life,
		func(name string) bool { return listed[FileName(model, name)] },
		func(name string) ([]byte, error) { return b.Get(ctx, FileName(model, name)) })
}
