//go:build !goexperiment.simd || !amd64

package model

func (Scaling) addSquares(_, _, _, _ []int32) int { return 0 }

func addFloatSquares([]float32, []int32) int { return 0 }
