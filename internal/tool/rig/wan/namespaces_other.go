//go:build !linux

package wan

import (
	"context"
	"errors"
	"io"
)

var errOnlyLinux = errors.New("only Linux has the network namespaces for that")

// Inside is never true here.
func Inside() bool { return false }

// Reenter always fails here.
func Reenter(context.Context, io.Writer, io.Writer) (int, error) { return 0, errOnlyLinux }

// A Network can't be made here.
type Network struct{ *switchboard }

// New always fails here.
func New(Map) (*Network, error) { return nil, errOnlyLinux }

// In always fails here.
func (*Network) In(int, func() error) error { return errOnlyLinux }
