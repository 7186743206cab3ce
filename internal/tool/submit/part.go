package submit

// This file collects one job's results. It holds only a page of them at a time, and a job that the folder has whole is not fetched again.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A part is one job's share of the results. It counts only once the job's last line has passed, so until then it is kept apart.
type part struct {
	run *run
	job *client.JobSubmission
	// unmarked is the mark of a result that neither its receipt nor the job marks.
	unmarked scorefile.Mark
	first    int                   // is the index of its first line in the input
	tied     *client.JobSubmission // is nil, or the job with its requests
	sound    bool                  // says that all of the folder's list passed, though it lacks some lines
	// news gets a value when some lines have passed, and is closed when all have.
	news chan struct{}

	lines   *os.File // as in the file of results
	summary Summary
	scored  idHashes
	expiry  error // is set if some lines have expired
}

func newPart(r *run, job sentJob, first int) *part {
	p := &part{run: r, job: &job.JobSubmission, first: first, news: make(chan struct{}, 1)}
	if job.Marked == nil {
		p.unmarked = scorefile.Unknown
	}
	p.job.Saturated = map[string]receipt.Saturations{}
	for _, id := range job.Marked {
		p.job.Saturated[receipt.LineID(job.ID, id)] = receipt.Saturations{receipt.SomeInput}
	}
	return p
}

func (p *part) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the job %s: %w", p.job.ID, err)
}

func (p *part) collect(ctx context.Context) (err error) {
	r := p.run
	if err := cmp.Or(r.Config.Pinned.Check(p.job.ModelName, p.job.Model), p.begin()); err != nil {
		return err
	}
	if p.reread(ctx) != nil {
		_, kept := r.keptList(ctx, p.job)
		p.sound = p.summary.Verified == len(kept)
		if err = p.download(ctx, kept); errors.Is(err, errNeedsInput) && r.input != nil {
			if err = p.tie(ctx); err == nil {
				err = p.download(ctx, kept)
			}
		}
		for again := 0; again < len(r.Config.Gateways) && errors.Is(err, client.ErrOtherLines); again++ {
			err = p.download(ctx, kept)
		}
	}
	if err == nil {
		close(p.news)
	}
	return err
}

// tie has each line checked against its request. Otherwise only their digest is, which takes far less memory.
func (p *part) tie(ctx context.Context) error {
	r := p.run
	job := client.Job{ID: p.job.ID, Model: r.Model, ServiceClass: r.ServiceClass}
	card, err := r.client.JobCard(ctx, p.job)
	if err != nil {
		return err
	}
	err = r.input.each(ctx, func(index int, request *receipt.Request) error {
		if index >= p.first {
			job.Requests = append(job.Requests, request)
		}
		if len(job.Requests) == p.job.Lines {
			return io.EOF // The later rows may not have been read yet.
		}
		return ctx.Err()
	})
	if err == nil || err == io.EOF {
		p.tied, err = r.client.MatchJob(job, *p.job, card)
	}
	return err
}

func (p *part) download(ctx context.Context, kept idHashes) error {
	if err := p.begin(); err != nil {
		return err
	}
	fetch := func(keep func([]receiptdir.Item) error) error { return p.fetch(ctx, kept, keep) }
	if p.run.NoReceipts {
		return fetch(func([]receiptdir.Item) error { return nil })
	}
	same := errors.New("the list has these results") // and perhaps their inclusion files, which this run may lack
	err := p.run.folder.Pack(ctx, listName(p.job), func(keep func([]receiptdir.Item) error) error {
		if err := fetch(keep); err != nil || !p.sound || p.summary.Verified > len(kept) || p.run.logKey != nil {
			return err
		}
		return same
	})
	if errors.Is(err, same) {
		return nil
	}
	return err
}

// begin takes back all that has been reported.
func (p *part) begin() (err error) {
	p.advance(-p.summary.Verified - len(p.summary.Refusals))
	p.discard()
	p.summary.Saturated = map[string]receipt.Saturations{}
	p.lines, err = scratchFile(p.run.Out)
	return err
}

func (p *part) discard() {
	if p.lines != nil {
		discard(p.lines)
	}
	p.lines, p.summary, p.scored, p.expiry = nil, Summary{}, nil, nil
}

// reread reports the folder's list of the job. It returns an error unless that has a result for every line.
func (p *part) reread(ctx context.Context) error {
	const pageBytes = 1 << 20
	folder, checker, segments := p.run.folder.Reader(), p.run.client.CheckJob(p.job), map[receipt.Digest]*logproof.Proved{}
	var page []client.Evidence
	check := func() error {
		outcomes, err := checker.Check(page)
		page = page[:0]
		return cmp.Or(err, p.report(outcomes, true))
	}
	for e, err := range folder.Packed(listName(p.job)) {
		if err != nil {
			return err
		}
		parts, err := folder.Parts(ctx, e)
		if err == nil && p.run.logKey != nil && segments[e.Log] == nil {
			inclusion, _ := folder.Inclusion(ctx, e) // Open refuses what is not there
			segments[e.Log], err = p.run.logKey.Open(inclusion)
		}
		page = append(page, client.Evidence{ID: e.ID, Parts: parts, Segment: segments[e.Log], Leaf: e.Leaf})
		if err == nil && len(page)*len(e.Own) >= pageBytes {
			err = check()
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	if err := check(); err != nil || checker.Done() {
		return err
	}
	return errors.New("the folder's list lacks some of the job's lines")
}

// fetch reports the outcomes that the network sends, which must have at least so many results as the folder has kept.
func (p *part) fetch(ctx context.Context, kept idHashes, keep func([]receiptdir.Item) error) error {
	r := p.run
	for page, err := range r.client.Outcomes(ctx, cmp.Or(p.tied, p.job)) {
		if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrLost) {
			if err := p.keepRemainder(kept, err); err != nil {
				return err
			}
			break
		}
		var items []receiptdir.Item
		for _, o := range page {
			if o.Result != nil {
				items = append(items, item(o.Result))
			}
		}
		if err := cmp.Or(err, keep(items), p.report(page, false)); err != nil {
			return err
		}
	}
	if p.scored.lacks(kept) {
		return fmt.Errorf("%w: %s has results of lines that the network now says have failed: keep that folder, and use another", client.ErrUnverified, r.Out)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.saveCheckpoint()
}

// keepRemainder lets the lines that have neither expired nor been lost stand for the job, if they may. There may be none.
func (p *part) keepRemainder(kept idHashes, gone error) error {
	kind := client.ErrLost
	if errors.Is(gone, client.ErrExpired) {
		kind = client.ErrExpired
	}
	switch r := p.run; {
	case p.scored.lacks(kept): // they would replace receipts that the network no longer has
		return gone
	case p.summary.Verified > 0 && p.tied == nil && !r.summary.Untied:
		return fmt.Errorf("%w: %w", kind, errNeedsInput)
	case kind == client.ErrExpired: // whose claims may be sent again as they were
		p.expiry = gone
	}
	unseen := p.job.Lines - p.summary.Verified - len(p.summary.Refusals)
	return p.report(slices.Repeat([]client.Outcome{{Err: kind}}, unseen), false)
}

var errNeedsInput = errors.New("some lines have expired or been lost, so only the input can show that the others are yours. Run submit again with it")

// report counts the next outcomes, and writes their lines.
func (p *part) report(page []client.Outcome, resumed bool) error {
	lines := make([]Line, len(page))
	for i, o := range page {
		var result *receipt.Result
		if o.Result != nil {
			result, p.scored = &o.Result.Result, p.scored.with(o.ID)
		}
		index := p.first + p.summary.Verified + len(p.summary.Refusals)
		mark := p.unmarked
		if mark == scorefile.Unknown && p.run.oldMarks.has(o.ID) {
			mark = scorefile.Marked
		}
		lines[i] = p.summary.count(Line{Index: index, ID: o.ID, ModelName: p.job.ModelName, Saturated: mark}, result, resumed, o.Err)
	}
	p.advance(len(page))
	texts, errs := make([][]byte, len(lines)+1), make([]error, len(lines))
	parallel.For(len(lines), func(i int) { texts[i], errs[i] = json.Marshal(lines[i]) })
	_, err := p.lines.Write(bytes.Join(texts, []byte("\n")))
	return cmp.Or(cmp.Or(errs...), err)
}

func (p *part) advance(lines int) {
	select {
	case p.news <- struct{}{}:
	default:
	}
	p.run.mu.Lock()
	defer p.run.mu.Unlock()
	p.run.advance(lines)
}

// appendTo adds a whole part to the file of results, and to the run's summary.
func (p *part) appendTo(results io.Writer) error {
	defer p.discard()
	if _, err := p.lines.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := io.Copy(results, p.lines)
	p.run.mu.Lock()
	defer p.run.mu.Unlock()
	p.run.summary.add(p.summary)
	return err
}
