package tensor

import "testing"

// EachKernel runs a test with every set of kernels that this processor has.
func EachKernel(t *testing.T, test func(*testing.T)) {
	fastest := kernel
	defer func() { kernel = fastest }()
	for _, kernel = range append(vectorKernels(), plainKernels) {
		t.Run(kernel.name, test)
	}
}
