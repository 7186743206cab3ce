package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// SubmitFile demands that one run of `sliceproof submit` gets the right score for each claim of a file.
// The history can't see the command's calls, so each claim stands in it as a submission whose answer is unknown.
func (c *Clients) SubmitFile(ctx context.Context, count int) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	tenant, name := c.tenants[0], fmt.Sprint("file-", c.Now().Milliseconds())
	var lines []byte
	var calls []history.Call
	for i := range count {
		call := history.Call{Kind: history.Put, Key: history.Key{Tenant: tenant, ID: fmt.Sprint(name, "-", i)}, Sent: s.submission(tenant), Abandoned: true}
		call.From, call.To = c.Now(), c.Now()
		line, _ := json.Marshal(c.setup.Request(call.ID, call.Sent)) // it was parsed from JSON
		lines, calls = append(append(lines, line...), '\n'), append(calls, call)
		c.keep(call)
	}
	out := filepath.Join(c.Dir, name)
	if err := os.WriteFile(out+".jsonl", lines, 0o666); err != nil {
		return err
	}
	args := []string{"submit", out + ".jsonl", "--out", out, "--dir", c.Dir, "--tenant", tenant, "--token=" + c.layout.Tenants[tenant]}
	for _, v := range c.setup.Versions[:c.model.Versions] {
		args = append(args, "--model", v.Name+"="+v.Commitment.String())
	}
	return c.DemandOnce(ctx, history.Recovery, "submit gets every result", func(ctx context.Context) error {
		if err := c.Run(ctx, nil, args...); err != nil {
			return err
		}
		results, err := os.ReadFile(filepath.Join(out, "results.jsonl"))
		if err != nil {
			return err
		}
		decoder := json.NewDecoder(bytes.NewReader(results))
		for _, call := range calls {
			var result history.Answer
			if err := decoder.Decode(&result); err != nil {
				return err
			}
			// The judge holds the gateway's answer to the model's score.
			want := c.insist(ctx, history.Call{Kind: history.Get, Key: call.Key}).Answer
			if result.ID != call.ID || result.Model != want.Model || !history.SameScores(result.Outputs, want.Outputs) {
				return fmt.Errorf("for %v it wrote %+v, and a gateway answers %+v", call.Key, result, want)
			}
		}
		return nil
	})
}
