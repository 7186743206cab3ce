// Package session answers a host's questions about receipts, in JSON, one at a time.
//
// It promises the verdicts of package verdict, whatever it was asked before. It may import verdict, receipt and logproof.
package session

import (
	"encoding/json"
	strict "encoding/json/v2"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// BadQuestion is the verdict on a question that a host has put wrongly.
const BadQuestion verdict.Kind = "bad-question"

// A question has verdict.Question's fields. The two files are in base64.
type question struct {
	Model           *string    `json:"model"`
	Tenant          *string    `json:"tenant"`
	ID              *string    `json:"id"`
	InputCommitment *string    `json:"input_commitment"`
	Request         []byte     `json:"request"`
	Inclusion       []byte     `json:"inclusion"`
	LogKey          string     `json:"log_key"`
	Witnesses       []string   `json:"witnesses"`
	LoggedBefore    *time.Time `json:"logged_before"`
	Terse           bool       `json:"terse"`
}

// A Session remembers the cards and seals of recent receipts. The zero value is ready.
type Session struct {
	verifier receipt.Verifier
	recent   recentParts
}

// Answer returns a verdict. It keeps neither argument, so the host may write over them.
func (s *Session) Answer(asked, file []byte) []byte {
	v := s.judge(asked, file)
	if v.Kind == verdict.Verified && v.Text == "" {
		return terse(v.Result)
	}
	answer, _ := json.Marshal(v)
	return answer
}

func (s *Session) judge(asked, file []byte) verdict.Verdict {
	var q question
	err := strict.Unmarshal(asked, &q, strict.RejectUnknownMembers(true)) // since a field that is misspelt would turn its check off
	if err == nil && q.LogKey != "" && q.Inclusion == nil {
		err = errors.New("a log's key needs an inclusion file")
	}
	if err != nil {
		return verdict.Verdict{Finding: verdict.Finding{Kind: BadQuestion}, Detail: err.Error()}
	}
	if len(file) > receipt.MaxSize || len(q.Request) > receipt.MaxRequestSize || len(q.Inclusion) > logproof.MaxInclusionSize {
		return verdict.TooLong
	}
	return verdict.Judge(&s.verifier, verdict.Question{
		Receipt: file, Share: s.recent.share, Model: q.Model, Tenant: q.Tenant, ID: q.ID, InputCommitment: q.InputCommitment,
		Request: q.Request, Inclusion: q.Inclusion, LogKey: q.LogKey, Witnesses: q.Witnesses, LoggedBefore: q.LoggedBefore, Terse: q.Terse,
	})
}
