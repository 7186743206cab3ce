package submit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/client"
)

func TestOnlyTheLastLineOfTheJobsMayBeTorn(t *testing.T) {
	const line = `{"tenant":"acme","job":"a"}`
	for file, kept := range map[string]int{
		"": 0, `{"ten`: 0, line: 1, line + "\n": 1, line + "\n" + `{"ten`: 1, line + "\n\x00\x00": 1, `{"ten` + "\n" + line: -1, line + "\n{\n": -1, "}\n" + line: -1,
	} {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, JobsFile), []byte(file), 0o600)
		jobs, err := readSentJobs(dir, "acme")
		if err == nil {
			_, err = jobs.add(sentJob{JobSubmission: client.JobSubmission{Tenant: "acme", ID: "b"}})
		}
		if err == nil {
			jobs, err = readSentJobs(dir, "acme")
		}
		after, _ := os.ReadFile(filepath.Join(dir, JobsFile))
		if kept < 0 && (err == nil || string(after) != file) || kept >= 0 && (err != nil || len(jobs.latest) != kept+1 || strings.Count(string(after), "\n") != kept+1) {
			t.Errorf("%q became %q: %v", file, after, err)
		}
	}
}
