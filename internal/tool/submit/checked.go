package submit

import (
	"context"
	"io"
	"sync"
)

// A checked is how many of the input's rows are known to be well formed, and are in its copy. A file of ten million rows takes many minutes
// to read, so its first jobs are sent meanwhile.
type checked struct {
	mu    sync.Mutex
	count int
	ended bool
	err   error
	// news is closed and replaced at each change.
	news chan struct{}
}

func newChecked() *checked { return &checked{news: make(chan struct{})} }

func (c *checked) release(rows int) { c.set(rows, false, nil) }

// end says that the input has so many rows, or else is bad.
func (c *checked) end(rows int, err error) { c.set(rows, true, err) }

func (c *checked) set(rows int, ended bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.news)
	c.count, c.ended, c.err, c.news = rows, ended, err, make(chan struct{})
}

// await reports whether the input has a row with that index. Once any row has been found bad, it returns that error for every index,
// so that nothing more is sent.
func (c *checked) await(ctx context.Context, index int) (bool, error) {
	for {
		c.mu.Lock()
		exists, ended, err, news := index < c.count, c.ended, c.err, c.news
		c.mu.Unlock()
		if exists || ended {
			return exists && err == nil, err
		}
		select {
		case <-news:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

func (c *checked) rows() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count
}

func (c *checked) failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// endsAt reports whether the input is good to its end, and has so many rows.
func (c *checked) endsAt(rows int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended && c.err == nil && c.count == rows
}

// growing reads a file that is still being written. A buffered reader would remember that a read had reached the file's end.
type growing struct{ io.Reader }

func (g growing) Read(p []byte) (int, error) {
	n, err := g.Reader.Read(p)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}
