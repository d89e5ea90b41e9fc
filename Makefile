# A thin front for CMake. README.md and CONTRIBUTING.md say what each target is for.
BUILD ?= build
PYTHON ?= /usr/bin/python3
MAKEFLAGS += --no-print-directory

.PHONY: all everything test unit system sanitize lint format clean

all:
	@scripts/install-packages build
	@cmake -S . -B $(BUILD) -G Ninja -DFERRY_BUILD_TESTS=OFF --log-level=WARNING
	@cmake --build $(BUILD)

everything:
	@scripts/install-packages build examples test
	@cmake -S . -B $(BUILD) -G Ninja -DFERRY_BUILD_TESTS=ON --log-level=WARNING
	@cmake --build $(BUILD)

test: lint unit sanitize system

unit: everything
	ctest --test-dir $(BUILD) --output-on-failure -j $$(nproc)

system: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system -n $$(( ($$(nproc) + 3) / 4 ))

sanitize:
	@scripts/install-packages build examples test
	@scripts/run-sanitized $(BUILD)-asan address,undefined
	@scripts/run-sanitized $(BUILD)-tsan thread

lint: everything
	@scripts/lint $(BUILD)

format:
	@scripts/lint --fix

clean:
	rm -rf $(BUILD) $(BUILD)-*
