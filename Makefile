# Most tests start a registry of their own, so only a few packages run at once.
CORES    := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
PACKAGES := $(shell echo $$(( $(CORES) < 8 ? 1 : $(CORES) / 4 )))
GOTEST   := go test -p $(PACKAGES) -timeout 20m
export PATH := $(PATH):/usr/sbin

# The race detector slows signatures tenfold, so it is kept for the packages that share memory between goroutines.
RACE := ./client/... ./internal/net/admit/... ./internal/net/transport/... ./internal/store/wal/... ./internal/server/catchup/... \
	./internal/server/mirror/... ./internal/gateway/dns/...

.PHONY: build release test deps lint model test-go test-mutations test-race test-js test-python
.NOTPARALLEL:

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

# Builds the archives and Debian packages in dist/. The version comes from git, unless VERSION is given.
release:
	deploy/release/build

test: deps lint model test-go test-mutations test-race test-js test-python

deps: js/node_modules/.package-lock.json
	go mod download

js/node_modules/.package-lock.json: js/package-lock.json | tools
	cd js && npm ci --no-audit --no-fund

.PHONY: tools
tools:
	.ci/install

lint:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./...)); test -z "$$unformatted" || { echo "run gofmt on: $$unformatted"; exit 1; }
	go vet ./...
	go tool staticcheck ./...

model:
	spec/check

test-go:
	$(GOTEST) ./...

# Breaks the core on purpose, one rule or mechanism at a time, and demands that a test notices.
test-mutations:
	$(GOTEST) ./internal/lab/sim -run Mutations -mutate -parallel $(CORES)

test-race:
	$(GOTEST) -race -short $(RACE)
	$(GOTEST) -race ./internal/store/ledger -run Warming

test-js:
	cd js && npm test

# The system's own Python is the one that has the packages that .ci/install adds.
PYTHON ?= $(firstword $(wildcard /usr/bin/python3) python3)

test-python: build
	cd python && $(PYTHON) -B -m unittest discover -s tests
