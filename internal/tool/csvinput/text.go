package csvinput

import (
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a user's file as UTF-8. A byte order mark decides its encoding, and a file with none is left as it is.
func Text(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

var errEncoding = errors.New(`it is not UTF-8: save the file as "CSV UTF-8", or convert it, as with iconv -f WINDOWS-1252 -t UTF-8`)

// isText is also false of most UTF-16 that has no byte order mark.
func isText(cell string) bool { return utf8.ValidString(cell) && !strings.ContainsRune(cell, 0) }

// Rows prepares a table's text for package csv, which ends no line at a lone carriage return, and drops the one before a line feed
// even in a quoted cell.
func Rows(text io.Reader) io.Reader { return transform.NewReader(text, new(lineEnds)) }

// lineEnds makes a line feed of each lone carriage return outside quotes. Inside quotes it doubles the one before a line feed.
type lineEnds struct {
	quoted bool
	inWord bool // where a quote opens nothing, as in a title that says 5"
}

var endsCell = func() (ends [256]bool) {
	for _, c := range []byte(separators + "\n") {
		ends[c] = true
	}
	return ends
}()

func (l *lineEnds) Reset() { *l = lineEnds{} }

func (l *lineEnds) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for i, c := range src {
		last := i == len(src)-1
		switch {
		case written+2 > len(dst):
			return written, i, transform.ErrShortDst
		case c == '"':
			l.quoted = !l.quoted && !l.inWord
		case c != '\r':
		case last && !atEOF:
			return written, i, transform.ErrShortSrc
		case l.quoted && !last && src[i+1] == '\n':
			dst[written], written = c, written+1
		case !l.quoted && (last || src[i+1] != '\n'):
			c = '\n'
		}
		if dst[written], written = c, written+1; c != '"' {
			l.inWord = !l.quoted && !endsCell[c]
		}
	}
	return written, len(src), nil
}
