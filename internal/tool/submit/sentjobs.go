package submit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
)

// JobsFile has a line for each job that was sent from the folder. It ties the results to the input, and an
// audit can hold the operator to it.
const JobsFile = "jobs.jsonl"

// A sentJob is a line of JobsFile.
type sentJob struct {
	client.JobSubmission
	// More says that the input goes on in the next job.
	More bool `json:"more,omitempty"`
	// Marked has the own IDs of the lines whose inputs are marked, since fetch has no claims to look at. Like the results, it does not
	// say which value is. It is nil, and not empty, if they are not known.
	Marked []string `json:"marked,omitzero"`
}

// sentJobs keeps a folder's JobsFile, to which lines are only added.
type sentJobs struct {
	path, tenant string
	latest       map[string]sentJob // the tenant's last line for each ID
}

// readSentJobs drops a last line that a crash has cut short. The run that sends that job again gets the same acceptance.
func readSentJobs(dir, tenant string) (*sentJobs, error) {
	s, mend, err := peekSentJobs(dir, tenant)
	if err == nil && mend != nil {
		err = mend()
	}
	return s, err
}

// peekSentJobs writes nothing, and so needs no lock.
func peekSentJobs(dir, tenant string) (_ *sentJobs, mend func() error, _ error) {
	s := &sentJobs{filepath.Join(dir, JobsFile), tenant, map[string]sentJob{}}
	file, err := receiptdir.ReadFile(s.path, math.MaxInt64)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for line := range bytes.Lines(file) {
		var job sentJob
		switch err := json.Unmarshal(line, &job); {
		case err != nil && !bytes.HasSuffix(line, newline):
			return s, func() error { return durable.WriteFile(s.path, bytes.TrimSuffix(file, line)) }, nil
		case err != nil && len(bytes.TrimSpace(line)) > 0:
			return nil, nil, fmt.Errorf("%s is damaged: move it away, and submit the input again (%w)", s.path, err)
		case job.Tenant == tenant:
			s.take(job)
		}
	}
	if len(file) > 0 && !bytes.HasSuffix(file, newline) {
		return s, func() error { return durable.Append(s.path, newline) }, nil
	}
	return s, nil, nil
}

// take makes a line the latest. In a folder of release 0.2.0 a name may have had other claims, and the jobs
// that followed those are no part of the later input.
func (s *sentJobs) take(job sentJob) {
	if old, ok := s.latest[job.ID]; ok && old.Digest != job.Digest {
		name, number := splitJobID(job.ID)
		maps.DeleteFunc(s.latest, func(id string, _ sentJob) bool {
			of, n := splitJobID(id)
			return of == name && n > number
		})
	}
	s.latest[job.ID] = job
}

// begin records that an input is about to be sent under a name. The network may accept a job that the folder never hears of.
func (s *sentJobs) begin(name string) error {
	if _, ok := s.latest[jobID(name, 0)]; ok {
		return nil
	}
	return durable.WriteFile(s.mark(name))
}

func (s *sentJobs) begun(name string) bool {
	_, err := os.Stat(s.mark(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *sentJobs) mark(name string) string {
	sum := sha256.Sum256(fmt.Appendln(nil, s.tenant, name))
	return filepath.Join(filepath.Dir(s.path), fmt.Sprintf("begun-%x", sum[:12]))
}

// listName differs for any other lines or version, so that no job's receipts take the place of another's.
func listName(job *client.JobSubmission) string {
	sum := sha256.Sum256(fmt.Appendln(nil, job.Tenant, job.ID, job.Model, job.Digest))
	return fmt.Sprintf("%.40s-%x", strings.ReplaceAll(job.ID, ":", "_"), sum[:12])
}

var newline = []byte("\n")

// add returns the job as it is read back.
func (s *sentJobs) add(job sentJob) (kept sentJob, _ error) {
	line, err := json.Marshal(job)
	if err == nil {
		err = json.Unmarshal(line, &kept)
	}
	if err != nil {
		return kept, err
	}
	s.take(kept)
	return kept, durable.Append(s.path, line, newline)
}
