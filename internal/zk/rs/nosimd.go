//go:build !goexperiment.simd || !amd64

package rs

import "github.com/sliceproof/sliceproof/internal/zk/field"

func evaluateVector(_, _ []field.Elem, _ int, _ *table) bool { return false }

func splitVector(_, _ []field.Elem, _, _ int, _ *table) bool { return false }
