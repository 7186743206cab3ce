package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestRemainsReplaceOnlyAFileThatIsKnownToBeDamaged(t *testing.T) {
	data, head := (&store.Segment{Number: 1, Notices: [][]byte{{1}}}).Encode()
	heading, _ := store.ParseHeading(data)
	lost := func(context.Context, Item) ([]byte, error) {
		return nil, store.Remains{Heading: heading}.Lost(store.ErrColdLost)
	}
	for _, damaged := range []bool{true, false} {
		f := folder(t.TempDir())
		path := f.segment(1)
		err := os.MkdirAll(filepath.Dir(path), 0o700)
		if damaged {
			err = errors.Join(err, os.WriteFile(path, data, 0o600))
		} else { // a folder stands for a file that the disk fails to read
			err = errors.Join(err, os.Mkdir(path, 0o700))
		}
		if err != nil {
			t.Fatal(err)
		}
		err = (&Copy{Dir: string(f), From: lost, Last: head}).Extend(t.Context(), Inventory{Head: head})
		if _, gone := os.Stat(path); (err == nil) != damaged || (gone != nil) != damaged {
			t.Errorf("damaged=%v: the copy ended with %v, and the file with %v", damaged, err, gone)
		}
	}
}
