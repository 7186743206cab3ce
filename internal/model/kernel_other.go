//go:build !(goexperiment.simd && amd64)

package model

func vectorKernels() []kernels { return nil }
