package jobfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
)

// maxBlank bounds the blank lines, which are otherwise passed over. A file may have one after each request.
const maxBlank = 2 * api.MaxJobLines

// A cutter cuts a file into lines, and holds it to the bounds of a job.
type cutter struct {
	source *bufio.Reader
	// hold is told of bytes before they are kept, and may refuse them.
	hold func(bytes int) error

	number          int // of the last line, blank ones included
	requests, bytes int
}

// fill adds lines to a chunk, until that has so many, or enough bytes to be worth a goroutine. It returns io.EOF after the last.
func (c *cutter) fill(to *chunk, most int) error {
	for len(to.lines) < most && len(to.text) < maxChunkBytes && (len(to.text) < chunkBytes || len(to.lines)%Abreast != 0) {
		start := len(to.text)
		err := c.next(to)
		if err != nil && err != io.EOF {
			return atLine(c.number, err)
		}
		if c.number == 1 && bytes.HasPrefix(to.text, []byte(byteOrderMark)) {
			start = len(byteOrderMark)
		}
		if len(bytes.TrimLeft(to.text[start:], " \t\r\n")) > 0 {
			to.lines = append(to.lines, Line{Number: c.number, start: start, end: len(to.text)})
			c.requests++
		}
		if c.requests > api.MaxJobLines || c.number-c.requests > maxBlank {
			return atLine(c.number, problem.New(problem.TooLarge, "a job has at most %d lines", api.MaxJobLines))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const byteOrderMark = "\ufeff"

// next adds one line to a chunk's text.
func (c *cutter) next(to *chunk) error {
	c.number++
	for length := 0; ; {
		part, err := c.source.ReadSlice('\n')
		length, c.bytes = length+len(part), c.bytes+len(part)
		switch {
		case length > limit.MaxSubmission:
			return problem.New(problem.TooLarge, "a line has at most %d bytes", limit.MaxSubmission)
		case c.bytes > api.MaxJobBytes:
			return ErrTooLarge
		case c.bytes == len(part) && notText(part) != nil:
			return notText(part)
		}
		if err := c.hold(len(part)); err != nil {
			return err
		}
		if to.text = append(to.text, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

// notText explains the usual ways for a file to begin that is not UTF-8.
func notText(start []byte) error {
	switch string(start[:min(len(start), 2)]) {
	case "\x1f\x8b":
		return problem.New(problem.Invalid, `the body is compressed: send it with "Content-Encoding: gzip"`)
	case "\xff\xfe", "\xfe\xff":
		return problem.New(problem.Invalid, "the body is UTF-16: save the file as UTF-8")
	}
	return nil
}
