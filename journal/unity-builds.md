# Compiling in batches

## The problem

`make everything` took 59 CPU-minutes at 14f9e0fc on the development machine, and 71 to 84 on a slower one. Every change paid for that, and the two sanitized builds paid again.
`.ninja_log` showed where: `image`, `agent`, `cli`, `protocol`, the unit tests and the simulator had 3,100 of 3,600 s. Their files have about 150 lines each, and took 3 to 6 s.

## What each change gained

The first two rows are single runs on a machine with other work, so they give only the order of size.

| Change | CPU-minutes of `make everything` |
|---|---|
| Before | 58.6 |
| Batches of up to twelve sources of one directory | About 33 |
| Each layer also precompiles the headers of its own that most batches include | 26.7, with 5,000 more lines of source |

On a machine with 32 cores that ran nothing else, with no cache, three runs each in turn. The second round has `-O1` for the unit tests, which made no difference beyond the noise.

| Round | 14f9e0fc | With batches | Ratio of the medians |
|---|---|---|---|
| ba86d101 | 81.5, 84.5, 71.0 | 47.4, 45.1, 34.8 | 0.55 |
| 640f8f52 | 78.9, 72.0, 77.5 | 42.9, 40.4, 45.4 | 0.55 |
| 57340b68, with [larger batches](#larger-batches) and more source | 81.2, 77.5, 68.6 | 37.4, 37.8, 34.3 | 0.48 |

The last round meets the goal of a half, narrowly: its three pairs give 0.46, 0.49 and 0.50.

## Why batches alone were not enough

The first guess was that what remained was code generation, so that `-O1` would do. One batch of each kind, in CPU seconds with no precompiled header:

| Batch | `-fsyntax-only` | `-O0` | `-O1` | `-Os` | `-O2` | `-O2 -g0` |
|---|---|---|---|---|---|---|
| `cli/launch` | 6.6 | 12.2 | 13.7 | 14.6 | 17.3 | 17.2 |
| `agent/daemon` | 16.5 | 32.3 | 30.2 | 31.5 | 35.2 | 34.7 |
| The tests of `protocol/drain` | 8.5 | 21.4 | 26.2 | 26.0 | 33.4 | 33.5 |

So the optimiser is a fifth at most. clang's `-ftime-trace` gave 10 of the daemon's 17 s to headers, and no single template stood out: the largest, `std::vector`, had 1 s.
Only a precompiled header removes that. The headers were chosen from `ninja -t deps`, as those that half of a layer's batches include. The unit tests are built with `-O1`, and the product as before.

## Which sources go together

| Option | Verdict |
|---|---|
| CMake's own batches, which follow the list of sources | One new file would shift every later batch of the layer, and bring together files of unrelated directories |
| A whole directory | `image/local` has over 40 files, so each edit there would cost over a minute |
| Up to twelve of one directory | The first choice. A clash of names stays within that directory |
| **Up to twenty, and a layer's directories of under seven sources together** | Chosen later; see below |

`base`, `link`, `rank` and the guest's wrappers are compiled file by file, since they make up the preloaded library. It takes some objects of `protocol` too. With batches there it grew from 11.4 to 11.5 MB, and needs the same symbols.
The keeper was tried and left out: its files clashed in three ways, one of them `flock` as a function and as a struct.

## Larger batches

A precompiled header keeps the text of its templates, and GCC still instantiates them at the end of each batch. An empty source with the agent's header made 18,497 function bodies, and one with that of `image` 6,121.
So a batch of two short files took 8 to 14 s, and about half of all batches had under seven sources. No template stood out, so fewer batches were the only remedy.

| Change | Gain by itself |
|---|---|
| Batches of twenty, and small directories together | Not timed alone; nearly all of the step from 0.55 to 0.48. Seven more names clashed. An edit now recompiles more |
| GCC collects its garbage from 512 MB on, in place of 128 | Collecting took 8% of one batch |
| `protocol` has a section for each function | None in time. Without it, the shared batches made the preloaded library's code 19% larger |
| A precompiled header for clang-tidy | 12% of one source's time; not taken |
| A precompiled header for the guest's wrappers | Not tried, since it would precede the macros that such a file may need to set |

## What went wrong

- **About 25 private names clashed,** eleven of them the `Options` of a command. `<linux/tcp.h>` clashes with the C library's header, so its six users are compiled alone.
- **One clash was a true bug.** Two different classes were both called `ferry::image::Finding`, which breaks the rule of one definition. No harm from it is known.
- **A batch can change what a name means.** `Hello` in `agent/home` meant the protocol's message, until a neighbour included the agent's own. That did not compile, but two functions with one name and like parameters could. clang-tidy still reads each source alone, and `-Wunused-function` shows a private function that has lost its last caller.
- **ccache gave an outdated precompiled header.** After an edit of only a comment, its preprocessor mode returned the old one. GCC recognises a file with `#pragma once` by its checksum, and so included it again, with "redefinition" errors. ccache now goes by the sources.
- **ccache gave an object with an old layout of a class,** and every drain crashed its agent. One of 13 entries in that batch's manifest lacked the precompiled header, and GCC lists none of the headers within that.
  A small trial gives the same if the precompiled header is newer than the start of the compilation, as with two builds in one directory. With `-fpch-deps` GCC lists them all, and the trial passes.
- **ccache shares little between two checkouts,** since a batch names its sources by absolute paths.
- **clang took a dozen local names for shadows** of a neighbour's private ones. Only GCC now warns of shadows.
