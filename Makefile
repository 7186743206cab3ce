# The vector kernels need this experiment. Without it everything still builds,
# on the kernels' plain twins.
export GOEXPERIMENT := simd
export CGO_ENABLED := 0

.PHONY: build test lint clean

build:
	go build -trimpath -o bin/sliceproof ./cmd/sliceproof

test: lint
	go test -timeout 80m ./...

lint:
	@test -z "$$(gofmt -l .)" || { gofmt -l .; echo 'run gofmt'; exit 1; }
	go vet ./...
	go run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
	GOEXPERIMENT= go vet ./...

clean:
	rm -rf bin .venv .cache
