CORES  := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# The limit only ends a run that hangs. Under the race detector the tests of ./client alone need some 40 minutes of processor.
LIMIT  := $(shell echo $$(( $(CORES) < 8 ? 120 : 40 ))m)
GOTEST := go test -timeout $(LIMIT)
RACE   := .ci/race -timeout $(LIMIT)
export PATH := $(PATH):/usr/sbin

# These packages' tests read no real clock, and take every core that they can get.
CLOCKLESS := ./cert/... ./internal/follow/... ./seal/... ./internal/simd/... ./internal/core/... ./internal/lab/sim/... ./internal/layout/... ./internal/server/catchup/... ./internal/store/... ./internal/trust/...
# Most other tests start a registry, whose clients give up in real time. They run apart from those, and few at once. Left to
# itself, go test would run as many packages as there are cores, and in each of them as many tests. See journal/steady.md.
CLOCKED := $$(go list ./... | grep -vxF "$$(go list $(CLOCKLESS))")
FEW     := $(shell echo -p $$(( $(CORES) < 16 ? 1 : $(CORES) / 8 )) -parallel $$(( $(CORES) < 4 ? $(CORES) : 4 )))

PARTS := deps lint model test-clockless test-clocked test-mutations test-race test-js test-python test-libraries

.PHONY: build release quick test test-go $(PARTS)
.NOTPARALLEL:

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

# Builds the archives and Debian packages in dist/. The version comes from git, unless VERSION is given.
release:
	deploy/release/build

# Catches most mistakes in under a minute. Run it after each change.
quick:
	.ci/quick

# Runs all the parts, and then prints how long each took.
test: deps build
	.ci/suite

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

test-go: test-clockless test-clocked

# The simulator makes much garbage, and collecting it at the usual pace would take a fifth of the time.
test-clockless test-mutations: export GOGC := 300
# With a test on each of 32 cores, that garbage alone would take 50 GB.
test-clockless: export GOMEMLIMIT := 16GiB
test-mutations: export GOMEMLIMIT := 3GiB

test-clockless:
	$(GOTEST) $(CLOCKLESS)

test-clocked:
	$(GOTEST) $(FEW) $(CLOCKED)

# Breaks the core on purpose, one rule or mechanism at a time, and demands that a test notices.
test-mutations:
	$(GOTEST) ./internal/lab/sim -run Mutations -mutate -parallel $(CORES)

# The race detector slows signatures tenfold, so it is kept for the packages that share memory between goroutines.
test-race:
	$(RACE) ./internal/lab/inproc
	$(RACE) ./internal/store/ledger -run NotRace
	$(RACE) ./internal/server/porter -skip Hangs
	$(RACE) ./seal -run AtOnce
	$(RACE) ./internal/gateway/export ./internal/gateway/epp -run 'Increment|Widely|Sessions|Late|Batch'
	$(RACE) ./internal/gateway/browse ./internal/gateway/dane -skip Browsers
	$(RACE) -short ./internal/cli/spool/... ./internal/server/catchup/... ./internal/store/namefiles/... ./internal/store/wal/...
	$(RACE) -short $(FEW) ./client/... ./internal/gateway/dns/... ./internal/gateway/updates/... ./internal/net/admit/... ./internal/net/transport/... ./internal/owner/... ./internal/server/mirror/...

test-js:
	cd js && npm test

# The system's own Python is the one that has the packages that .ci/install adds.
PYTHON ?= $(firstword $(wildcard /usr/bin/python3) python3)

test-python: build
	cd python && ruff check --no-cache && $(PYTHON) -m mypy --cache-dir=/dev/null
	cd python && $(PYTHON) -B -m unittest discover -s tests

test-libraries: build
	PYTHON=$(PYTHON) .ci/libraries
