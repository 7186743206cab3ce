// Package storage moves clusters from their stores to PostgreSQL and a bucket.
package storage

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
