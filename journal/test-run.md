# The time of `make test`

## The problem

At 73ba6eef `make test` took 27 to 33 minutes on 32 cores, and recorded no time of any stage. The reproducers ran last and alone, seven stages shared one lane, and
the code was parsed four times. A step of the time of day could fail any run ([that bug](bugs/lock-between-containers.md)).

## What each change gained

All on one virtual machine with 32 cores, one run each.

| Change | Before | After |
|---|---|---|
| Precompiled standard headers, fmt and gtest, in the plain build | 57 CPU-minutes | 33, with 6% more to build |
| One queue for system tests and reproducers, longest first, one test at a time | Two runs, one after the other, on 11 workers each | 2,305 tests in 596 s, on 26 workers and 24 CPUs |
| Four shards of each layer's unit tests | The longest layer took 281 s on a full machine; not timed on an idle one | 24 s for all |
| clang-tidy's verdicts kept by the hash of the preprocessed text | 72 CPU-minutes | 35 with half of the sources unchanged; 0.4 s for an unchanged one |

## The first whole run

The one whole run that passed took **17 minutes**, from a fresh clone. Half of clang-tidy's verdicts and most of the plain build were cached, and the sanitized builds were not.
**The goal of 15 minutes from nothing is missed,** and three runs in a row have not been made.

| Stage | Seconds | CPU-minutes |
|---|---|---|
| `jobs` | 596 | 139 |
| `unit`, `lab-short`, `differential-short`, `promises-short`, in one lane | 391 | 29 |
| `fuzz-short`, with the ASan build and its tests | 908 | 75 |
| `tsan` | 709 | 48 |
| `verify`, `lint` | 716 | 36 |

With nothing cached the sum is about 400 CPU-minutes, or 12.5 minutes on 32 cores that never idle. No order of the stages gets that under 15 with room to spare.
The two sanitized builds are the place to cut: about 110 CPU-minutes, nearly all in clang's code generation, which a precompiled header does not shorten.
Unity builds are untried; many files have equal names in their unnamed namespaces.

## Compiling less

The guess that the sanitized builds were bound by code generation was half right: much of that code was fmt's, whose header-only form is compiled into every source.

| Change | Alone, in CPU seconds for one source |
|---|---|
| fmt is compiled once, in `cmake/fmt.cpp` | `image/memory/mappings.cpp`: 5.3 to 2.4 with GCC, and 6.4 to 3.0 with clang and ASan |
| clang-tidy 22, which skips the system's headers, for 19 | That source: 7.8 to 2.4. `agent/health/slow_node.cpp`: 16.2 to 8.9. All of `src` took 25 CPU-minutes with both changes, and 72 before |
| The sanitized builds precompile the agent's and the commands' own large headers | Not timed alone. clang spent half of `slow_node.cpp`'s 13 s in those headers, instantiating variants. The TSan build took 21 CPU-minutes with this and fmt |
| `-O0` for the sanitized builds | 16 to 48% less. Not taken, since their tests with deadlines would run slower |

Debian has fmt only as a shared library, which nodes should not need. So our file names the five templates that the library must hold.

## What failed

- **30 workers on 20 CPUs** took 720 s, against 596 s for 26 on 24. The tests were thought to mostly wait, but they keep their CPUs busy, and over half of that time is in the kernel. One case's set-up also ran out of time.
- **A fixed split of the CPUs** left most of them idle once `jobs` had ended. The stages that compute now get all CPUs then. The other way round is not done, since tests of binding compare sets of CPUs.
- **ccache kept nothing** of the sanitized builds. It refuses precompiled headers without two settings, and clang writes a time into them. With both mended, a second build of `src/base` hit 15 of 15. No whole run has been timed since.
- **A precompiled header changes what GCC 12 inlines,** and it then sees overflows in `std::string` that are not there. Those four warnings are off for GCC; the sanitizers still check.
- **Tests side by side found two bugs.** A search for a removed file's other name changed the times of access of another test's directories, and a failed `statx` was taken for a damaged store.

## Where it stands

| Run | Minutes | Outcome |
|---|---|---|
| A fresh clone with empty caches, beside other work on the computing CPUs | 16.6 | One test and lint failed, both mended since. The build took 1.7 minutes, and ASan's lane 15 |
| A fresh clone with that run's caches, on a quiet machine | 11.5 | Passed. `jobs` took 11 |

From nothing, the three computing lanes share 8 CPUs until `jobs` ends, and need 134 CPU-minutes. That is what is left to cut.
