# Each target first installs the Debian or Ubuntu packages that it needs and that are missing.
#
#   make            builds build/neap
#   make optimized   builds build/optimized/neap, which is faster, from a profile of a training load
#   make demo       shows a fleet through a power loss
#   make test       runs every test; PRESET=asan or PRESET=tsan runs them under sanitizers
#   make test-shards   runs the tests of hosts again, with three shards on each
#   make known-issues   shows the open bugs on real processes, as root; each test is expected to fail
#   make soak       the long checks: end to end when optimized and under each sanitizer, all of clang-tidy, and 3,000 seeds
#   make faults     checks the promises while real processes fail; FAULTS='--seeds 1 2 --for 300'
#   make promises   audits real nodes against the saved list of promises, as root; PROMISES='--seed 1'
#   make bench      runs the benchmarks; BENCH='main-job --runs 1' chooses among them
#   make lint       runs `style` (clang-format, flake8, mypy, ESLint and ShellCheck) and the much slower `tidy`
#                   `make tidy` checks what has changed since the last release; SINCE= checks everything
#   make package    builds a .deb of the optimized program in build/

PRESET ?= release
JOBS ?= $(shell nproc)
BUILD := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
PYTHON := /usr/bin/python3
NEED := packaging/install-packages
INSTRUMENTED := build/instrumented
OPTIMIZED := build/optimized
NODE := $(CURDIR)/build/node
SERVERS := $(CURDIR)/build/servers
CXX_FILES = $(shell find src tests tools -name '*.cc' -o -name '*.h')
JS_FILES = $(shell find src tests -name '*.js')
SHELL_FILES = $(shell grep -rlE '^.!/bin/(ba)?sh' .ci packaging tools) packaging/neap.bash
ESLINT := build/eslint
LAST_RELEASE := c0af9936
SINCE ?= $(LAST_RELEASE)
# The commit chooses them, so that each change meets new ones.
SEEDS ?= $(shell first=$$(( 0x$$(git rev-parse --short=6 HEAD) * 10000 )); echo $$first..$$(( first + 2999 )))
# Which of the end-to-end tests to run, as pytest's -m has it.
MARKS ?= $(if $(filter release,$(PRESET)),,not release_only)
E2E := tests/e2e

# Holds the program that they test.
TESTED := $(BUILD)

# An end-to-end test runs a whole cluster, which wants a few cores to itself.
CLUSTERS := $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# The other parts' tests run on one thread, where there are no races to find.
THREADED := --label-regex '^(os|objects)$$'
THREADED_TARGETS := --target os_test objects_test neap neap-load neap-fleet neap-garbling audit detour later
TEST_HELPERS := neap-load neap-fleet neap-garbling audit libdetour.so liblater.so

.PHONY: neap configure optimized demo test test-programs test-parts test-processes test-shards test-optimized soak known-issues faults promises bench lint style tidy package clean

neap: configure
	cmake --build $(BUILD) -j $(JOBS) --target neap

configure:
	@$(NEED) build run $(if $(filter release,$(PRESET)),,lint)
	@test -f $(BUILD)/build.ninja || cmake --preset $(PRESET)

optimized: $(INSTRUMENTED)/neap.profdata
	@test -f $(OPTIMIZED)/build.ninja || cmake --preset optimized
	cmake --build $(OPTIMIZED) -j $(JOBS) --target neap

# Ninja doesn't know that every object depends on the profile.
$(INSTRUMENTED)/neap.profdata: $(INSTRUMENTED)/neap tools/bench/training.py
	rm -rf $(OPTIMIZED)
	$(PYTHON) -m tools.bench.training $(INSTRUMENTED) $@

$(INSTRUMENTED)/neap: FORCE
	@$(NEED) build run optimize
	@test -f $(INSTRUMENTED)/build.ninja || cmake --preset instrumented
	cmake --build $(INSTRUMENTED) -j $(JOBS) --target neap neap-load

FORCE:

demo: neap
	$(BUILD)/neap demo

test: test-parts
	$(MAKE) test-processes

test-programs: configure
	@$(NEED) test package
	@packaging/install-node $(NODE)
	@packaging/install-servers $(SERVERS)
	@packaging/build-release build/release
	cmake --build $(BUILD) -j $(JOBS) $(if $(filter tsan,$(PRESET)),$(THREADED_TARGETS))

test-parts: test-programs
	PATH="$$PATH:$(SERVERS)/bin" \
	  ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --progress --no-tests=error \
	  $(if $(filter tsan,$(PRESET)),$(THREADED))

test-processes: test-programs
	PATH="$(NODE)/bin:$$PATH:$(SERVERS)/bin" NEAP=$(CURDIR)/$(TESTED)/neap \
	  $(PYTHON) -m pytest -n $(CLUSTERS) $(E2E) -m '$(MARKS)'

test-shards: test-programs
	NEAP_TEST_SHARDS=3 ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --progress \
	  --no-tests=error --label-regex '^(host|admin)$$' \
	  --exclude-regex "$$(grep '^^' tests/host/one_shard_only.txt | paste -sd '|')"
	NEAP_SHARDS=3 $(MAKE) test-processes E2E='tests/e2e/test_databases.py tests/e2e/test_purge.py'

# The tests look for their own programs beside it.
test-optimized: test-programs optimized
	ln -sfr $(addprefix build/,$(TEST_HELPERS)) $(OPTIMIZED)
	$(MAKE) test-processes TESTED=$(OPTIMIZED)

soak: test-programs
	$(BUILD)/torture --seeds $(SEEDS) --jobs $(JOBS)
	$(BUILD)/torture --seeds $(SEEDS) --jobs $(JOBS) --shards 4
	NEAP=$(BUILD)/neap $(PYTHON) -m pytest tests/known_issues -m under_load
	$(MAKE) tidy SINCE=
	$(MAKE) test-optimized
	$(MAKE) test-processes PRESET=asan MARKS='not release_only and not sanitized_in_ci'
	$(MAKE) test-processes PRESET=tsan MARKS='not release_only and not sanitized_in_ci'

# These mostly wait.
known-issues: neap
	@$(NEED) test
	@packaging/build-release build/release
	NEAP=$(BUILD)/neap $(PYTHON) -m pytest -n $$(( 2 * $(CLUSTERS) )) tests/known_issues -m 'not under_load'

faults: configure
	@$(NEED) test
	cmake --build $(BUILD) -j $(JOBS) --target neap neap-garbling audit
	$(PYTHON) -m tools.check.faults --build $(BUILD) $(FAULTS)

promises: neap
	@$(NEED) test
	$(PYTHON) -m tools.check.promises --neap $(BUILD)/neap $(PROMISES)

bench: configure optimized
	@$(NEED) test
	cmake --build $(BUILD) -j $(JOBS) --target neap-load later detour
	$(if $(filter archive,$(or $(BENCH),archive)),@packaging/install-servers $(SERVERS))
	PATH="$$PATH:$(SERVERS)/bin" $(PYTHON) -m tools.bench --build $(OPTIMIZED) --tools $(BUILD) $(BENCH)

lint: style tidy

style: $(ESLINT)/node_modules
	@$(NEED) test lint
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --strict --explicit-package-bases tools
	$(PYTHON) tools/check/torture/plant.py --check
	$(PYTHON) tools/check/layouts.py $(LAST_RELEASE)
	PATH="$(NODE)/bin:$$PATH" $(ESLINT)/node_modules/.bin/eslint --config $(ESLINT)/eslint.config.js $(JS_FILES)
	shellcheck $(SHELL_FILES)

# Debian's ESLint is too old for the dashboard's JavaScript.
$(ESLINT)/node_modules: $(wildcard tools/check/eslint/*)
	@packaging/install-node $(NODE)
	mkdir -p $(ESLINT) && cp -R tools/check/eslint/. $(ESLINT)
	cd $(ESLINT) && PATH="$(NODE)/bin:$$PATH" npm ci

tidy: configure
	@$(NEED) lint
	cmake --build $(BUILD) -j $(JOBS)
	$(PYTHON) tools/check/tidy.py --build $(BUILD) --jobs $(JOBS) $(if $(SINCE),--since $(SINCE))

package: optimized
	@$(NEED) package
	cd $(OPTIMIZED) && cpack -B ..

clean:
	rm -rf build build-asan build-tsan
