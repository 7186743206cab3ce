module github.com/sliceproof/sliceproof

go 1.26
