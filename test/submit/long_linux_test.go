package submit

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestALongFileIsSentWhileItIsRead(t *testing.T) {
	t.Parallel()
	n := startNightly(t)
	const tenant = "--dir cluster --tenant insurer-01"
	as := fmt.Sprint("--job night --name fraud --service-class bulk --read-first 1ms --out kept --model ", n.version, " ", tenant)
	e2e.Check(t, syscall.Mkfifo(n.Path("slow.csv"), 0o600))
	var said bytes.Buffer
	sending := n.Command(t.Context(), "submit slow.csv", as)
	sending.Stderr = &said
	e2e.Check(t, sending.Start())
	pipe := e2e.Must(os.OpenFile(n.Path("slow.csv"), os.O_WRONLY, 0))
	table, rows := []byte("id,a,b\n"), 0
	e2e.Must(pipe.Write(table))
	write := func(more int) {
		from := len(table)
		for end := rows + more; rows < end; rows++ {
			table = fmt.Appendf(table, "c%d,0.5,1\n", rows)
		}
		e2e.Must(pipe.Write(table[from:]))
	}
	write(client.MaxJobLines)
	e2e.Eventually(t, func() bool {
		write(100)
		return bytes.Contains(readIfThere(n.Path("kept/"+submit.JobsFile)), []byte("night.0"))
	})

	// The ID is repeated in another job, and the job that has the bad line is never sent.
	e2e.Must(pipe.WriteString("c7,1,1\n"))
	pipe.Close()
	if err := sending.Wait(); err == nil || !strings.Contains(said.String(), "repeats the ID c7") || !strings.Contains(said.String(), "up to night.0") {
		t.Fatalf("%v: %s", err, &said)
	}
	n.Refused(t, "no job of that name", "job status night.1", tenant)
	if _, err := os.Stat(n.Path("kept/results.jsonl")); err == nil {
		t.Error("a part of the file has its results written as if it were all")
	}

	e2e.Check(t, os.WriteFile(n.Path("mended.csv"), table, 0o600))
	var summary submit.Summary
	if n.Run(t, 0, &summary, "submit mended.csv", as); summary.Verified != rows || summary.Requests != rows || !slices.Equal(summary.Jobs, []string{"night.0", "night.1"}) {
		t.Errorf("%d of %d rows were verified, and %d counted, in %v", summary.Verified, rows, summary.Requests, summary.Jobs)
	}
}

func readIfThere(path string) []byte {
	file, _ := os.ReadFile(path)
	return file
}
