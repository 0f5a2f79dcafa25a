# Targets of the browser client. The Makefile in the repository's root includes this file.

BINARY ?= bin/classroom

.PHONY: web-build web-lint web-test bench-browser bench-phone screenshots

web/node_modules/.package-lock.json: web/package.json web/package-lock.json
	cd web && npm ci --ignore-scripts --no-audit --no-fund

# Compiles the assets into web/dist, which the next `go build` embeds.
web-build: web/node_modules/.package-lock.json
	cd web && npm run --silent build

web-lint: web/node_modules/.package-lock.json $(GOLANGCI_LINT)
	cd web && npm run --silent lint
	GOOS=wasip1 GOARCH=wasm go vet ./cmd/classroom-wasm
	GOOS=wasip1 GOARCH=wasm $(GOLANGCI_LINT) run ./cmd/classroom-wasm

# Needs $(BINARY), built after web-build. Select files as in `make test-browser WEB_TESTS=quiz.test.ts`.
web-test: web/node_modules/.package-lock.json
	cd web && CLASSROOM_BINARY="$(abspath $(BINARY))" npm test --silent -- $(WEB_TESTS)

# Measures what real pages play. Name parts as in `make bench-browser ARGS="loss40 join"` (web/test/benchmark.ts lists them).
bench-browser: build
	cd web && CLASSROOM_BINARY="$(abspath $(BINARY))" node --import tsx test/benchmark.ts $(ARGS)

# Renews the manual's pictures of the pages in docs/images. It needs Chromium and ffmpeg.
screenshots: build
	cd web && CLASSROOM_BINARY="$(abspath $(BINARY))" node --import tsx test/screenshots.ts ../docs/images

# Debian's ffmpeg lacks libvmaf. Only bench-phone uses this build, and FFPROBE=PATH selects another.
FFPROBE ?= $(CURDIR)/.tools/node_modules/@ffprobe-installer/linux-x64/ffprobe
$(CURDIR)/.tools/node_modules/%/ffprobe:
	npm install --prefix .tools --ignore-scripts --no-audit --no-fund $*@5.2.0 && chmod +x $@

# Measures T24 and T25, as in `make bench-phone ARGS="--baseline PATH"`. docs/performance.md lists what it needs.
bench-phone: build $(FFPROBE)
	cd web && CLASSROOM_BINARY="$(abspath $(BINARY))" unshare --net --map-root-user sh -ec \
		'ip link set lo up; exec node --import tsx test/phone/benchmark.ts --ffprobe $(FFPROBE) $(ARGS)'
