package audit

import (
	"errors"
	"os"
	"testing"
)

func TestNoReceiptHidesBehindASymbolicLink(t *testing.T) {
	t.Chdir(t.TempDir())
	must(0, errors.Join(
		os.MkdirAll("top/a", 0o700), os.WriteFile("top/a/1.receipt", nil, 0o600),
		os.Mkdir("outside", 0o700), os.WriteFile("outside/2.receipt", nil, 0o600),
		os.Symlink("../outside", "top/b"), os.Symlink("a", "top/latest"), os.Symlink("..", "top/a/loop"),
	))
	if files, err := Receipts("top"); err != nil || len(files) != 2 {
		t.Errorf("%d receipts, or %v", len(files), err)
	}
	must(0, os.RemoveAll("outside"))
	if _, err := Receipts("top"); err == nil {
		t.Error("a link to a folder that is gone was passed over")
	}
}
