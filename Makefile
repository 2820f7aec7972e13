# Entry points. Each target installs the Debian packages that it lacks, then calls CMake.
.PHONY: all tests demo test lint test-unit test-python test-console test-interop test-upgrade \
        test-asan test-tsan simulate benchmark package clean

SEEDS ?= 1000
FIRST_SEED ?= 1
MIX ?= broad
PYTEST = /usr/bin/python3 -m pytest -q
# Each worker gets its own cores, and a small cluster needs three.
PYTEST_WORKERS ?= $(shell echo $$(( $$(nproc) / 3 )))
# These need the host to themselves.
LARGE_CASE_TESTS = tests/cluster/test_large_cases.py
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

test: lint test-unit test-python test-console

lint: tests
	tools/lint

test-unit: tests
	ctest --test-dir build --parallel $$(nproc) --output-on-failure --progress --no-tests=error

test-python: tests
	$(PYTEST) -n $(PYTEST_WORKERS) --ignore=tests/console --ignore=$(LARGE_CASE_TESTS) tests
	$(PYTEST) $(LARGE_CASE_TESTS)

test-console: tests
	@tools/install-packages console
	$(PYTEST) tests/console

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
