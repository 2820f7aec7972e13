# Entry points. Each target installs the Debian packages that it lacks, then calls CMake.
.PHONY: all tests demo test lint test-unit test-python test-console test-interop test-upgrade \
        test-asan test-tsan simulate benchmark package clean

SEEDS ?= 1000
FIRST_SEED ?= 1
MIX ?= broad
PYTEST = /usr/bin/python3 -m pytest -q
# Each worker gets its own cores, and a small cluster needs three.
PYTEST_WORKERS ?= $(shell echo $$(( $$(nproc) / 3 )))
CONFIGURE = cmake -S . -B build -G Ninja --log-level=WARNING

all:
	@tools/install-packages build
	@test -f build/build.ninja || $(CONFIGURE) -DRAS_BUILD_TESTS=OFF
	@cmake --build build

tests:
	@tools/install-packages build test
	@$(CONFIGURE) -DRAS_BUILD_TESTS=ON
	@cmake --build build

demo: all
	build/bin/ras-sim demo

test: tests
	@tools/install-packages console
	tools/run-tests

lint: tests
	tools/lint

test-unit: tests
	tools/run-tests unit

test-python: tests
	tools/run-tests offline cluster large

test-console: tests
	@tools/install-packages console
	tools/run-tests console

test-interop: tests
	$(PYTEST) tests/interop

test-upgrade: tests
	$(PYTEST) -n $(PYTEST_WORKERS) tests/upgrade

test-asan:
	tools/run-sanitizers asan address,undefined

test-tsan:
	tools/run-sanitizers tsan thread

simulate: all
	build/bin/ras-simulate --seeds $(SEEDS) --first-seed $(FIRST_SEED) --mix $(MIX)

benchmark: tests
	@tools/install-packages benchmark
	/usr/bin/python3 benchmarks/run_benchmarks.py

package: all
	@tools/install-packages package
	cd build && cpack

clean:
	rm -rf build

.NOTPARALLEL:
