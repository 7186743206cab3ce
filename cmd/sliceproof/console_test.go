package main

import (
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

// An error may quote a gateway, its certificate, or a file that somebody else has made.
func TestANoteHasNoEscapeCodes(t *testing.T) {
	var text strings.Builder
	(&console{stderr: &text}).note("two\n\tlines: %s", "\x1b[2K\r\u009b2K")
	if got := text.String(); got != "two\n\tlines: ?[2K??2K\n" {
		t.Errorf("got %q", got)
	}
}

func TestAnUnknownCategoryHidesNoResultThatMeansNothing(t *testing.T) {
	var text strings.Builder
	unknown := receipt.Saturation{Input: "make", Unknown: true}
	(&console{stderr: &text}).noteSaturated([]string{"a", "b", "c"}, map[string]receipt.Saturations{"a": {unknown}, "b": {unknown}, "c": {receipt.Activation}})
	lines := strings.Split(text.String(), "\n")
	for i, want := range []string{"request a has a category", "2 requests have such", "request c is marked at an activation, so its outputs may mean nothing"} {
		if len(lines) != 4 || !strings.Contains(lines[i], want) {
			t.Fatal(text.String())
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestNoCommandSucceedsIfItsOutputIsLost(t *testing.T) {
	for _, line := range []string{"version", "version --json", "--help"} {
		if code := run(t.Context(), strings.Fields(line), fullDisk{}, io.Discard); code == exitOK {
			t.Errorf("%s exits 0", line)
		}
	}
}

func TestASubmitThatIsInterruptedSaysSoWhateverItsInput(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	for file, text := range map[string]string{"a.csv": "id,x\na,1\n", "a.json": `{"id": "a", "inputs": [{"name": "x", "shape": [1], "datatype": "FP32", "data": [1]}]}`} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		line := "submit " + file + " --name m --tenant acme --token t --gateway http://127.0.0.1:1 --out out --salt-key key --model " + strings.Repeat("ab", 32)
		var notes strings.Builder
		if code := run(ctx, strings.Fields(line), io.Discard, &notes); code != exitUnreachable {
			t.Errorf("%s: exit %d: %s", file, code, &notes)
		}
	}
}
