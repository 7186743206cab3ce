package scratch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func filled(t *testing.T, memory int64, data []byte) *File {
	f := New(memory)
	t.Cleanup(f.Close)
	for part := range slices.Chunk(data, 100_003) {
		if before := f.Size(); must(f.Append(part)) != before {
			t.Fatal("a part has another offset than the size before it")
		}
	}
	return f
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAnyRangeIsReadBack(t *testing.T) {
	data := make([]byte, 5*blockSize+77)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, memory := range []int64{0, 2*blockSize + 1, 1 << 30} {
		f := filled(t, memory, data)
		for range 100 {
			at := rand.IntN(len(data))
			got := make([]byte, rand.IntN(3*blockSize))
			n, err := f.ReadAt(got, int64(at))
			if want := data[at:min(at+len(got), len(data))]; !bytes.Equal(got[:n], want) || (err == io.EOF) != (len(want) < len(got)) {
				t.Fatalf("with %d in memory, %d bytes at %d: %v", memory, len(got), at, err)
			}
		}
		if held := int64(len(f.held)) * blockSize; held > memory || (f.disk == nil) != (memory > f.Size()) {
			t.Errorf("it holds %d bytes, and may hold %d", held, memory)
		}
	}
}

func TestTheDiskHasNothingReadableAndNoName(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	f := filled(t, 0, bytes.Repeat([]byte("a secret"), blockSize))
	stored := must(io.ReadAll(io.NewSectionReader(f.disk, 0, 1<<30)))
	if len(stored) != 8*sealedSize || bytes.Contains(stored, []byte("a secret")) || bytes.Equal(stored[:32], stored[sealedSize:][:32]) {
		t.Error("the blocks are missing, readable or alike")
	}
	if names := must(os.ReadDir(os.TempDir())); len(names) > 0 {
		t.Errorf("a kill would leave %v", names)
	}
}

func TestADamagedOrMovedBlockIsAnError(t *testing.T) {
	f := filled(t, 0, make([]byte, 3*blockSize))
	first := make([]byte, sealedSize)
	must(f.disk.ReadAt(first, 0))
	must(f.disk.WriteAt(first, sealedSize))
	must(f.disk.WriteAt([]byte{first[9] ^ 1}, 9))
	for block, sound := range []bool{false, false, true} {
		if _, err := f.ReadAt(make([]byte, 1), int64(block)*blockSize); errors.Is(err, ErrDisk) == sound {
			t.Errorf("block %d: %v", block, err)
		}
	}
}

func TestOnlyWhatPassesItsMemoryNeedsAFolder(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	f := filled(t, 2*blockSize, make([]byte, 2*blockSize))
	if _, err := f.Write(make([]byte, blockSize)); !errors.Is(err, ErrDisk) || Free() != 0 {
		t.Errorf("got %v, and %d bytes free", err, Free())
	}
}
