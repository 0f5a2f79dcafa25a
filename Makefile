BINARY := bin/classroom
PREFIX ?= /usr/local
VERSION ?= $(shell git describe --always --dirty 2>/dev/null || echo unknown)
# Tests share the binaries' build cache only with the same setting.
export CGO_ENABLED := 0
# The profile saves a relay 2% (journal/decisions/relay-hot-path.md). Tests build without it, to compile each package once.
PGO = cmd/classroom/cpu.pgo
test test-swarm test-browser test-realtime check-promises: PGO = off
GO_BUILD = go build -pgo=$(PGO) -ldflags "-X zuhra.academy/classroom/internal/node.version=$(VERSION)"
# `make lint` runs vet.
GO_TEST = go test -vet=off
DIST := dist
ARCHIVE = $(DIST)/classroom-$(shell go env GOOS)-$(shell go env GOARCH).tar.gz
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT ?= $(CURDIR)/.tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

# These packages run whole classes, on real processes and in virtual time. Under the race detector they would miss
# real-time deadlines or take minutes, so they run without it.
LOAD_PACKAGES := ./cmd/classroom-bench ./internal/harness/load/...
SYSTEM_PACKAGES := ./test/system $(LOAD_PACKAGES)
SIMULATION_PACKAGES := ./internal/harness/classtest ./internal/harness/sim
UNIT_PACKAGES = $(filter-out $(shell go list $(SYSTEM_PACKAGES) $(SIMULATION_PACKAGES)),$(shell go list ./...))
# The race detector makes a test about eight times as slow, so it runs only on packages that use goroutines or locks.
CONCURRENCY_PATTERN := '^\s*go \w|\.Go\b|"sync|httptest|synctest'
RACE_PACKAGES = $(filter $(UNIT_PACKAGES),$(shell go list $(sort $(dir \
	$(shell grep -rlE --include='*.go' $(CONCURRENCY_PATTERN) ./client ./internal ./promises ./web/*.go)))))
# A system test's cluster keeps most of a CPU busy, and the browser tests run beside them.
SYSTEM_TEST_COUNT = $(shell echo $$(($$(nproc) / 4 + 1)))
# These packages run both ways, because -short skips some of their tests.
SHORTENED_PACKAGES := ./internal/floor/replica ./internal/harness/lecture

.PHONY: build install dist dist-files run test test-unit test-race test-system test-simulations test-swarm test-browser test-faults test-memory test-realtime test-alerts check-promises bench bench-dense bench-clean bench-class bench-joins bench-surges bench-floor bench-traces bench-peers update-pgo lint clean

build: web-build
	$(GO_BUILD) -o bin/ ./cmd/classroom ./cmd/classroom-bench

install: build
	install -D -m 755 -t "$(DESTDIR)$(PREFIX)/bin" bin/classroom bin/classroom-bench

# The archive needs no library or other file. For another processor, pass GOARCH as in `make dist GOARCH=arm64`.
dist: web-build dist-files
	$(GO_BUILD) -trimpath -o $(DIST)/classroom/bin/ ./cmd/classroom ./cmd/classroom-bench
	tar -C $(DIST) --owner=0 --group=0 -czf $(ARCHIVE) classroom

# Everything in the archive but the binaries. A test checks the links among these files.
dist-files:
	rm -rf $(DIST)/classroom && mkdir -p $(DIST)/classroom
	cp -R --parents README.md CHANGELOG.md deploy docs scenarios journal/README.md journal/decisions journal/bugs journal/measurements $(wildcard promises/*.md) $(DIST)/classroom

# Pass flags as in `make run ARGS="--port 9000"`.
run: build
	exec $(BINARY) dev $(ARGS)

test: test-unit test-race test-system test-simulations test-swarm test-browser

# With --jobs the parts run in parallel, but those in real time wait for those that saturate the CPUs. nice is not enough, because
# the host of a saturated virtual machine suspends its CPUs.
ifneq ($(filter test,$(MAKECMDGOALS)),)
test-system test-browser test-faults: | test-unit test-race test-simulations test-swarm
endif

# web-build rewrites the files that these targets embed, so it has to finish first.
test-unit test-race test-system test-simulations test-faults test-memory web-lint: web-build

test-unit:
	$(GO_TEST) $(filter-out $(RACE_PACKAGES),$(UNIT_PACKAGES)) $(SHORTENED_PACKAGES)

test-race:
	CGO_ENABLED=1 $(GO_TEST) -race -short $(RACE_PACKAGES)

test-system:
	$(GO_TEST) -parallel $(SYSTEM_TEST_COUNT) -timeout 40m ./test/system
	$(GO_TEST) -p 1 -timeout 40m $(LOAD_PACKAGES)

test-simulations:
	nice $(GO_TEST) -timeout 60m $(SIMULATION_PACKAGES)

# About one CPU-minute. Pass flags as in `make test-swarm ARGS="--seed 1000 --seeds 5000"`.
test-swarm: build
	nice bin/classroom-bench swarm --seed 1 --seeds 50 --shrink 0 $(ARGS)

test-browser: build
	$(MAKE) web-test

# Real processes under partitions and disk faults, each test in its own namespaces. Needs unshare, ip, nft and strace.
test-faults:
	$(GO_TEST) -tags faults -run '^TestFault' -parallel 8 -timeout 15m ./test/system ./internal/bridge $(ARGS)

# A full class in floor nodes of 1 GiB, and large uploads to a gateway of 1 GiB. It takes five minutes, but little CPU time.
test-memory:
	$(GO_TEST) ./test/system -run UnderAMemoryCap -timeout 30m -full-classes 1 -floor-memory-mib 1024 -large-uploads 4 $(ARGS)

# The tests with limits in real time: lossless speech, echo, deadlines, WHEP on one core, and ffmpeg as an encoder.
# Needs 12 CPUs that nothing else uses, taskset and ffmpeg 8. Confine it as in `taskset -c 0-15 make test-realtime`.
REALTIME_TESTS := Record|FFmpeg|OnOneCore|OperatorInspects|SessionNumbersGrow|WithoutFloorControl
test-realtime: build
	$(GO_TEST) -c -o bin/system.test ./test/system
	$(GO_BUILD) -o bin/ ./test/realtime
	bin/realtime sh -c '(cd test/system && ../../bin/system.test -test.run "$(REALTIME_TESTS)" -test.parallel 4 -whep-viewers 20); \
		status=$$?; $(MAKE) web-test WEB_TESTS="echo.test.ts lesson.test.ts long-replay.test.ts replay.test.ts" && exit $$status'

# Needs promtool, from Prometheus.
test-alerts:
	promtool test rules deploy/alerts_test.yaml

# Needs ip, strace, weed and /dev/net/tun. Pass flags as in `make check-promises ARGS="--seed 7"`.
check-promises: build
	$(GO_BUILD) -o bin/ ./promises
	unshare --net --map-root-user bin/promises run $(ARGS)

# Prints the headline number last: on-time viewers per server core, through one relay kill. It takes ten minutes if --viewers is within
# 15% of the result, so pass your machine's last one, as in `make bench ARGS=--viewers=1300`.
bench: build
	bin/classroom-bench capacity scenarios/bench.yaml --viewers 2000 $(ARGS)

# The same with ten relays on eight CPUs, which is nearer a real relay's density. It needs 32 CPUs.
bench-dense: build
	bin/classroom-bench capacity scenarios/bench.yaml --server-cpus 8 --relays-per-region 5 --viewers 8000 $(ARGS)

# The same on clean links without a fault. Pass flags as in `make bench-clean ARGS=--no-gro`.
bench-clean: build
	bin/classroom-bench capacity scenarios/bench-clean.yaml $(ARGS)

# T17 (d): the CPU time of a further class, by role. It needs 12 CPUs. BENCH can name the classroom-bench of an earlier release.
BENCH = bin/classroom-bench
bench-class: build
	for count in 10 30; do $(BENCH) run scenarios/small-classes-$$count.yaml --generators 4 $(ARGS); done | awk '\
		/^PROCESS/ { sign = runCount++ ? 1 : -1 } /^(PASSED|FAILED|INCONCLUSIVE|VOID)/ { print; hasFailed += !/^PASSED/ } \
		/^(core|floor|gateway|recorder|relay)-[0-9]+ +[0-9.]+ +[0-9.]+ +[0-9]+ MB/ { sub(/-.*/, "", $$1); seconds[$$1] += sign * $$2 } \
		END { if (runCount != 2) exit 1; for (role in seconds) { cost = 1000 * seconds[role] / 36 / 20; total += cost; \
			printf "%s %.1f, ", role, cost } printf "in all %.1f millicores for a further class\n", total; exit hasFailed }'

# A gateway's CPU time and delay for join requests over HTTPS. It needs 8 CPUs.
bench-joins: web-build
	go test -run '^$$' -bench JoinRequests -benchtime 1x ./test/system $(ARGS)

# T22: a class of 250,000 in floor control. It needs 24 CPUs, or `ARGS=--runs=storms,failover,overload`.
bench-floor: build
	bin/classroom-bench floor $(ARGS)

# T28: a simulated class on the recorded links of a directory, as in `make bench-traces ARGS=DIRECTORY`.
bench-traces: build
	bin/classroom-bench traces $(ARGS)

# The handshake rate and the resumed writes of T20, and the reconnection time of T14. The scenario needs 16 CPUs.
bench-surges: build
	go test -run '^$$' -bench HandshakeBurst -benchtime 1x -count 3 ./internal/transport
	go test -run '^$$' -bench FloorOutage -benchtime 1x ./test/system
	bin/classroom-bench run scenarios/cold-reconnect-time.yaml $(ARGS)

# Needs mediamtx and janus on the PATH. The network namespace has no route out, and an interface for Janus.
bench-peers: build
	unshare --net --map-root-user sh -ec 'ip link set lo up; ip link add peers type veth peer name peers-end; \
		ip address add 192.0.2.1/24 dev peers; ip link set peers-end up; ip link set peers up; \
		exec bin/classroom-bench peers scenarios/peers.yaml $(ARGS)'

# Run this after large changes to the servers' hot paths. A stale profile only gains less.
update-pgo: web-build
	$(GO_BUILD) -trimpath -o bin/ ./cmd/classroom ./cmd/classroom-bench
	rm -rf .local/profiles
	-bin/classroom-bench run scenarios/relay-load.yaml --viewers 1500 --profile --output-directory .local/profiles/relay
	-bin/classroom-bench run scenarios/bench.yaml --viewers 600 --profile --output-directory .local/profiles/cluster
	go tool pprof -proto -output $(PGO) $$(find .local/profiles -name '*.pprof' ! -name 'generator*')

lint: $(GOLANGCI_LINT) web-lint
	nice go vet ./...
	nice $(GOLANGCI_LINT) run ./...

$(CURDIR)/.tools/golangci-lint-%/golangci-lint:
	GOBIN=$(@D) nice go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*

clean:
	rm -rf bin dist .tools

include web/web.mk
