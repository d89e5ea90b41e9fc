# One archive for every site

## The problem

ferry did not compile against RHEL 9's glibc 2.34, and Debian's binary did not start there. With an older compiler's module loaded, `ferry` died of a missing `GLIBCXX` version.

## Options

| Option | Outcome |
|---|---|
| Edit each use of a newer function | Not taken. About 50 files use one, and each later change could add another |
| Force one header into every source | Not taken. It would have to come before the precompiled header, which GCC then does not use |
| Headers that add to the system's by `#include_next`, with one source of functions | Chosen: `cmake/older_system`. It is used only before glibc 2.36 |
| glibc 2.28 with its own kernel headers, of 4.18 | Tried. The first third of the sources already missed over a dozen constants and structs, of fanotify, `clone3` and socket diagnostics |
| glibc 2.28 with the headers of 5.14 | Chosen. Moves need Linux 5.13 anyway, and one build covers RHEL 8's C library and RHEL 9's kernel headers |

The compiler and its C++ runtime are conda-forge's GCC 12.4. The other libraries are Debian's static ones, so the archive has the versions that the tests use.
conda-forge's OpenSSL was not taken, since it would read its settings from the directory of the build, which anybody might make at a site.

A build with an empty ccache took 35 CPU-minutes on a machine at load 70 to 100. The archive's tests took 0.4.

## A cheaper build for the tests

`make archive` leaves the program `ferry` unoptimized, and `make dist-check` tests the archive that is released. The libraries for ranks are optimized in both, since their wrappers depend on glibc's inline functions.
The times below are single runs on a machine at load 100 to 200, so they are rough.

| Build | CPU time |
|---|---|
| One batch of `src/scheduler` without its precompiled header, at `-O2 -g1` and at `-O0 -g0`, side by side | 24 s and 16 s |
| `make archive` in a fresh clone with an empty ccache, without `make everything` | 35 minutes, and 0.8 for the tests |
| `make install` with Debian's compiler at `-O2`, at the same time | 37 minutes |

I expected `-O0` to halve the time. It saves a third in that batch, and the whole builds do not show the gain, since their compilers or their loads differ.

## RHEL 9's own compiler

The manual asked for GCC 12, which was a guess. GCC 11.4 refused one line, a range adaptor on a temporary, and then built a program that drains jobs. `make rhel-9` keeps it so.

## What went wrong

- conda-forge's GCC gives every file its own directory as a run path. The archive's test found that. The link now uses GCC's built-in rules.
- Debian's static xxHash lacks the code for AVX, so the archive has the shared one. The static libgpg-error needs `__libc_single_threaded`, of glibc 2.32.
- Before glibc 2.33 there is no `stat` to pass a call on to, so the wrappers call `__xstat` there. Before 2.36, `dlsym` gives the oldest `posix_spawn`, so the wrapper names its version.
- `ferry check` hung in the test's `/usr`. I suspected glibc 2.34. The cause was conda-forge's recent `cat`, which [waits in `splice`](bugs/splice-keeps-pipe-locked.md).
- The stand-in for a read-only home hid two things that 0.3.0 had found: the key of standing agents, and the running jobs of a node whose disk had turned read-only. A second reader (a model) found both by running each release.

## The site's MPI

- I took CUDA's two fields in `opal_convertor_t` (280 bytes against 264) for the only difference of conda-forge's Open MPI 4.1.6. Its `ompi_proc_t` differs too (112 against 120), by the transports that were built. ferry reads only the start of that struct.
- Open MPI 6 has one more indirection in its lists of components, a window of 232 bytes in place of 288, and an earlier communicator in its record of a file. The last crashed `MPI_File_open` until the tests found it.
  From rc3 on, a transport answers with two bits for each peer. That part follows the source and has not run: rc4 did not build against Debian 12's PMIx, which lacks a header that it includes.
- A program of another MPICH gets a preloaded library, and empty libraries with the other MPICHs' names. A link on `LD_LIBRARY_PATH` would lose against the program's `DT_RPATH`.
- `ferry check PROGRAM` starts MPI from a preloaded constructor. Stopping the program at its own `MPI_Init` would have let it run until then.
