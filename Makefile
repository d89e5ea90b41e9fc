# A thin front for CMake. README.md and CONTRIBUTING.md say what each target is for.
BUILD ?= build
PREFIX ?= $(HOME)/.local
FUZZ_SECONDS ?= 600
PYTHON ?= /usr/bin/python3
MAKEFLAGS += --no-print-directory
began := $(shell date +%s)

configure = cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING \
	-DFERRY_BUILD_EXAMPLES=$(1) -DFERRY_BUILD_TESTS=$(2)

.PHONY: all install deb examples demo bench everything test unit system sanitize lint format clean
.PHONY: verify verify-long plant-bugs slow-nodes matrix soak scale asan fuzz
.PHONY: reproducers applications gpu-trials lab lab-short differential differential-short stress-ng

all:
	@scripts/install-packages --check build
	@$(call configure,OFF,OFF)
	@cmake --build $(BUILD)

install: all
	cmake --install $(BUILD) --prefix $(PREFIX)

deb: all
	@scripts/install-packages --check deb
	cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)

# One archive for any site with glibc 2.28 or later. It needs Debian 12 and micromamba.
.PHONY: dist dist-check archive rhel-9 slurm-cgroups newer-slurm open-mpi-6
dist:
	@scripts/install-packages --check build
	@scripts/make-dist $(BUILD)

test_archive_in = FERRY_BUILD=$(BUILD) FERRY_ARCHIVE_DIRECTORY=$(1) $(PYTHON) -m pytest tests/archive -n 3

dist-check: everything dist
	$(call test_archive_in,$(BUILD))

# The same tests, on an archive that is quicker to build and is not for release.
archive: everything
	@scripts/make-dist $(BUILD)-unoptimized -DFERRY_ARCHIVE_UNOPTIMIZED=ON
	$(call test_archive_in,$(BUILD)-unoptimized)

# The source compiles with the compiler and the C library of RHEL 9, and drains a job there.
rhel-9: everything
	@GLIBC=2.34 GCC=11.4 scripts/make-dist $(BUILD)-rhel-9 -DFERRY_ARCHIVE_UNOPTIMIZED=ON
	$(call test_archive_in,$(BUILD)-rhel-9) -k "a_drain and not 2.28"

# As root: a hand-back and a preemption under Slurm's task/cgroup.
slurm-cgroups: everything
	FERRY_BUILD=$(BUILD) scripts/with-cgroups $(PYTHON) -m pytest tests/system/test_slurm.py tests/system/test_sbatch.py \
		-k "emptied_and_handed_back or owner_preempts and None"

# As root: the Slurm tests on the release that a later Debian has. SUITE may be sid.
SUITE ?= trixie
newer-slurm: everything
	scripts/with-debian $(SUITE) "slurmctld slurmd slurm-client slurm-wlm-basic-plugins" \
		env $(side_by_side) tests/system/test_slurm.py tests/system/test_roll_slurm.py tests/system/test_schedulers.py

# As root: the tests of Open MPI 5, on 6. The Fortran example needs the bindings of Debian 12, and the
# TCP transport of 6 does not join stand-in nodes.
open-mpi-6: everything
	scripts/with-debian sid "openmpi-bin openmpi-common libopenmpi-dev ibverbs-providers" \
		env FERRY_TEST_OPEN_MPI_6=/usr/lib/x86_64-linux-gnu/openmpi $(side_by_side) \
		tests/system/test_other_mpis.py tests/system/test_windows.py tests/system/test_every_mpi.py \
		-k "openmpi5 and not ocean and not native_job and not native_transports"

examples:
	@scripts/install-packages build examples
	@$(call configure,ON,OFF)
	@cmake --build $(BUILD)

demo: examples
	@$(PYTHON) examples/demo $(BUILD)

# BENCH takes rows and options: make bench BENCH="--quick main latency"
bench: examples
	@scripts/install-packages bench
	@$(PYTHON) bench/run --build $(BUILD) $(BENCH)

# The least that `bench/run --short` needs for the generator's rows: no Fortran and no plots.
.PHONY: bench-programs
bench-programs:
	@scripts/install-packages build bench-short
	@$(MAKE) all
	@mkdir -p $(BUILD)/examples
	mpicc.openmpi -O3 -fno-strict-aliasing -D_GNU_SOURCE -o $(BUILD)/examples/traffic examples/traffic/*.c -lm

# On a site's own hosts: make bench-site SITE="--ranks-per-node 4 -- --host node01,node02"
.PHONY: bench-site
bench-site: all
	@bench/site --ferry $(BUILD)/bin/ferry $(SITE)

# Over an hour, as root, on 17 idle cores.
slow-nodes: everything
	FERRY_BUILD=$(BUILD) bench/slow-nodes hog
	FERRY_BUILD=$(BUILD) bench/slow-nodes never-waits
	FERRY_BUILD=$(BUILD) bench/slow-nodes lossy-link
	FERRY_BUILD=$(BUILD) bench/slow-nodes narrow-link
	FERRY_BUILD=$(BUILD) bench/slow-nodes healthy

# About ten minutes, as root, on 32 idle cores.
.PHONY: full-node
full-node: everything
	@scripts/install-packages bench
	FERRY_BUILD=$(BUILD) bench/full-node $(FULL_NODE)

# As root, on an idle machine with 16 GB free. STORMS takes options: make storms STORMS="--samples 3"
.PHONY: storms
storms: everything
	FERRY_BUILD=$(BUILD) bench/storms spares one-spare $(STORMS)

# SCALE takes trials and options: make scale SCALE="sizes --ranks 512"
scale: examples
	@scripts/install-packages bench
	@$(PYTHON) bench/scale/run --build $(BUILD) $(SCALE)

everything:
	@scripts/install-packages build examples test lab
	@$(call configure,ON,ON)
	@cmake --build $(BUILD)

test: everything
	@scripts/run-stages $(BUILD)
	@echo "make test took $$(($$(date +%s) - $(began))) s"

# The system tests and the reproducers, as many at once as the CPUs bear.
pytest_of_jobs = FERRY_BUILD=$(BUILD) scripts/at-open-path $(PYTHON) -m pytest -c tests/system/pytest.ini --rootdir tests
side_by_side = $(pytest_of_jobs) --side-by-side
.PHONY: jobs open-bugs shake
jobs: everything
	$(side_by_side) tests/system tests/reproducers -m "not xfail"

# Those that are expected to fail. One that passes fails this target.
open-bugs: everything
	$(side_by_side) tests/system tests/reproducers -m xfail

# SHAKE takes pytest's paths and options: make shake SHAKE="tests/reproducers -k waves/" RUNS=8
SHAKE ?= tests/system tests/reproducers -m "not xfail"
RUNS ?= 20
shake: everything
	$(pytest_of_jobs) --shake=$(RUNS) --runxfail $(SHAKE)

unit: everything
	ctest --test-dir $(BUILD) --output-on-failure -j $$(nproc)

simulate = $(BUILD)/tests/simulator/simulate

verify: everything
	ls spec/*.pml | xargs -n 1 -P $$(nproc) spec/check
	$(simulate) seeds 0 12000
	$(simulate) transfers 0 50000
	$(simulate) rolls 0 1000
	$(simulate) stores 0 50000
	$(simulate) cuts 0 400
	$(simulate) regressions 0 50
	$(simulate) scale 512 129
	$(simulate) root 131072 1024
	$(simulate) storms 0 6 1000

verify-long: everything
	$(simulate) seeds 0 1000000
	$(simulate) rolls 0 20000
	$(simulate) scale 16384 1000
	$(simulate) storms 0 1000 1000

plant-bugs: everything
	$(PYTHON) tests/simulator/plant_bugs.py $(BUILD)
	FERRY_BUILD=$(BUILD) tests/differential/plant-bugs

system: everything
	$(side_by_side) tests/system

# REPRODUCERS takes pytest's options: make reproducers REPRODUCERS="-k disks/"
reproducers: everything
	$(side_by_side) tests/reproducers $(REPRODUCERS)

# Each worker boots guests of its own, and its tests share them.
lab: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/lab -n $$(($$(nproc) < 24 ? $$(nproc) / 6 + 1 : 4))

lab-short: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/lab -m short

# It needs an NVIDIA GPU and nvcc. GPU_TRIALS takes pytest's options.
gpu-trials: everything
	mkdir -p $(BUILD)/tests/gpu
	nvcc -O2 -std=c++17 -arch=native tests/gpu/stencil.cu -o $(BUILD)/tests/gpu/stencil $$(mpicc --showme:compile) -DOMPI_SKIP_MPICXX -lmpi
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/gpu -rP $(GPU_TRIALS)

# APPLICATIONS takes pytest's options: make applications APPLICATIONS="-k gromacs --moves 100"
applications: everything
	@scripts/install-packages applications
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/applications -n $$(($$(nproc) / 2 + 1)) $(APPLICATIONS)

# DIFFERENTIAL takes options: make differential DIFFERENTIAL="--seed 10000 --programs 500"
differential: everything
	FERRY_BUILD=$(BUILD) scripts/at-open-path tests/differential/run $(DIFFERENTIAL)

differential-short: everything
	FERRY_BUILD=$(BUILD) scripts/at-open-path tests/differential/run --programs 50 --parallel 6 --shrink 0
	FERRY_BUILD=$(BUILD) scripts/at-open-path tests/differential/run --programs 6 --parallel 6 --shrink 0 --method replay

# Each job has two programs. GENERATED_FILES takes options: GENERATED_FILES="--first-file-seed 5000"
.PHONY: generated-files
generated-files: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_generated_files.py --file-jobs 5000 \
		-n $$(nproc) $(GENERATED_FILES)

# As root. Each seed has 50 sequences. GENERATED_RETURNS takes the first seed and the last. A commit's run resumes.
GENERATED_RETURNS ?= 0 101
.PHONY: generated-returns
generated-returns: everything
	FERRY=$(BUILD)/bin/ferry JOBS=$$(($$(nproc) / 3 + 1)) tests/reproducers/run-generated \
		$(BUILD)/generated-returns/$$(git describe --always) $(GENERATED_RETURNS)

# STRESS_NG takes stressors and options: make stress-ng STRESS_NG="vm hdd --drains 100"
stress-ng: everything
	@scripts/install-packages stress
	FERRY_BUILD=$(BUILD) tests/differential/stress-ng $(STRESS_NG)

# The cases wait far more than they compute.
matrix: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_fault_matrix*.py --whole-matrix \
		-n $$((3 * $$(nproc)))
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_failing_calls.py --whole-matrix \
		-n $$(nproc)

soak: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_soak.py --soak-jobs 20 \
		--soak-drains 50 --timeout 3600 -n $$(($$(nproc) < 30 ? $$(nproc) : 30))

# As root, for about an hour on 12 cores. MANY_DRAINS takes options: MANY_DRAINS="--first-drained-job 300"
.PHONY: many-drains
many-drains: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_stuck_group.py tests/system/test_many_drains.py \
		tests/system/test_random_waves.py \
		--drained-jobs 300 --timeout 3600 --basetemp /dev/shm/ferry-many-drains --dist load \
		--tx "$$((2 * $$(nproc)))*popen//python=$(CURDIR)/tests/system/with-own-pids" $(MANY_DRAINS)

# About an hour, as root, on 10 idle cores. NINE_DAYS takes options: NINE_DAYS="--reclaims 20 --seed 7"
.PHONY: nine-days
nine-days: everything
	FERRY_BUILD=$(BUILD) tests/nine_days/run $(NINE_DAYS)

# SITE takes pytest's options: make site SITE="--site-takes 20 --site-seed 7"
.PHONY: site
site: everything
	FERRY_BUILD=$(BUILD) $(PYTHON) -m pytest tests/system/test_site.py -s --timeout 0 --site-users 8 --site-takes 200 $(SITE)

# PROMISES takes scenarios and options: make promises PROMISES="--minutes 30 twins disks"
.PHONY: promises promises-short
promises: everything
	FERRY_BUILD=$(BUILD) scripts/at-open-path tests/promises/run $(PROMISES)

promises-short: everything
	FERRY_BUILD=$(BUILD) scripts/at-open-path tests/promises/run --short

asan: everything
	@scripts/run-sanitized $(BUILD) asan address,undefined,fuzzer-no-link

.PHONY: fuzz-short tsan
fuzz-short: asan
	@scripts/fuzz $(BUILD)-asan

tsan: everything
	@scripts/run-sanitized $(BUILD) tsan thread

sanitize: fuzz-short tsan

fuzz: asan
	@scripts/fuzz $(BUILD)-asan $(FUZZ_SECONDS)

# Many hours, as root. RELEASE_CHECK takes steps and options: RELEASE_CHECK="soak --again"
.PHONY: release-check
release-check:
	@scripts/install-packages build examples
	@scripts/release-check --build $(BUILD) $(RELEASE_CHECK)

lint: everything
	@nice -n 19 scripts/lint $(BUILD)

format:
	@scripts/lint --fix

clean:
	rm -rf $(BUILD) $(BUILD)-*
