# The vector kernels need this experiment. Without it everything still builds,
# on the kernels' plain twins.
export GOEXPERIMENT := simd
export CGO_ENABLED := 0

.PHONY: build demo test lint clean

build:
	go build -trimpath -o bin/sliceproof ./cmd/sliceproof

demo: build
	@examples/demo.sh

test: lint .venv/installed
	SLICEPROOF_PYTHON=$(CURDIR)/.venv/bin/python go test -timeout 80m ./...

# Tests compare the model's arithmetic with ONNX Runtime itself, and call a gateway
# with an unmodified tritonclient.
.venv/installed: requirements-test.txt
	python3 -m venv .venv
	.venv/bin/pip install --quiet --disable-pip-version-check -r requirements-test.txt
	touch $@

lint:
	@test -z "$$(gofmt -l .)" || { gofmt -l .; echo 'run gofmt'; exit 1; }
	go vet ./...
	go run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
	GOEXPERIMENT= go vet ./...

clean:
	rm -rf bin .venv .cache
