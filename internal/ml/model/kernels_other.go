//go:build !goexperiment.simd || !amd64

package model

func (Scaling) addSquares(_, _, _, _ []int32) int { return 0 }

func addFloatSquares([]float32, []int32) int { return 0 }

func vectorSteps(_, _, _, _ []int32, _ int32) int { return 0 }

func vectorWindows(*[group][window]int32, *paddedPowers, []int32, *[group]int32, *[group]int32, int32) int {
	return 0
}

func vectorPlaces(_, _, _, _ []int32, _ int32, _ uint32) int { return 0 }

func (Grid) vectorRuns(_, _, _ []int32, _ int32) int { return 0 }
