package vault

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// Every copy of a filed record has the bytes that the ledger had. So destroying the tenant's key locks them all, as it did the ledger's.
func TestAnErasureLocksAFiledJob(t *testing.T) {
	ctx, below, version := start(t)
	v, name := New(below, NoMaster), "private-name"
	job := storetest.Upload(ctx, v, name, version, 1)
	job.Period.Time = time.Now().UnixNano()
	must(v.AcceptJob(ctx, job, version))
	line := storetest.Request(0, version)
	line.Header.Key.ID, line.Line, line.Accepted = name+"/line", 1, job.Accepted
	must(v.Decide(ctx, body.Draft{Failures: []body.Failure{{Request: &line, Reason: "too late"}}}, nil, time.Now()))
	inLedger := must(below.EndedJobs(ctx, 1))[0]
	if filed := must(v.FileJobs(ctx, 1)); filed != 1 || must(v.Job(ctx, job.Key)).Key != job.Key {
		t.Fatalf("%d jobs were filed, or the job can't be read", filed)
	}
	must(0, v.Erase(ctx, job.Key.Tenant))
	segment := must(below.Segment(ctx, 2))
	if data, _ := segment.Encode(); bytes.Contains(data, []byte(name)) || !bytes.Equal(segment.Filed[0].Details, inLedger.Details) {
		t.Error("the segment has more than the ledger had")
	}
	for _, copied := range []*store.JobStatus{&segment.Filed[0], must(below.Job(ctx, inLedger.Key))} {
		if err := v.showJob(ctx, copied); !errors.Is(err, keyring.ErrErased) {
			t.Errorf("after the erasure the record gives %v", err)
		}
	}
}
