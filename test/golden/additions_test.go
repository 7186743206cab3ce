package golden

// Release 0.3.0 added the files of this test: a seventh segment, with filed jobs and the notices of losses, and a dated inclusion file.

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var losses = []logproof.Notice{logproof.Loss{First: 2, Last: 3, FreesIDs: true}, logproof.LostPiece{Hash: receipt.Digest{9}, Tenant: "acme"}}

func filedJob() store.JobStatus {
	var held ledger
	e2e.Must(0, codec.Unmarshal(read("ledger"), &held))
	job := held.Job
	job.Length, job.Lost, job.GivenUp = 64, true, true
	return job
}

func TestFiledJobsAndLosses(t *testing.T) {
	data := read("7.seg")
	s := e2e.Must(store.ParseSegment(data))
	if again, _ := s.Encode(); !bytes.Equal(again, data) || s.Leaves().Root() != s.Root {
		t.Error("the segment does not fit its bytes or its root")
	}
	var notices []logproof.Notice
	for _, record := range s.Notices {
		notices = append(notices, logproof.ParseNotice(record))
	}
	if !reflect.DeepEqual(notices, losses) || !reflect.DeepEqual(s.Filed, []store.JobStatus{filedJob()}) {
		t.Errorf("it has %+v and %+v", notices, s.Filed)
	}
}

func TestADatedFile(t *testing.T) {
	file := read("3-0.dated")
	e2e.Must(e2e.Must(logproof.ParseKey(string(read("log-key")))).Open(file))
	for _, kind := range []string{"ed25519", "ml-dsa"} {
		var key logproof.WitnessKey
		e2e.Check(t, key.UnmarshalText(read("witness-%s", kind)))
		_, at, err := key.Cosignature(e2e.Must(logproof.ParseInclusion(file)).Checkpoint)
		if got := fmt.Sprint(at.UTC().Format(time.DateOnly), " ", err); got != "2027-01-10 <nil>" {
			t.Errorf("by %s it is dated %s", kind, got)
		}
	}
}
