# Where the CPU time of small jobs went

## The problem

Two rises since 0.3.0 (14f9e0fc) were untraced. The suite's CPU time had grown from 11,800 to 16,400 s for the same 3,796 tests, and a set of small jobs from 13.5 to 34.6 s.
The guess was one cause for both, paid at each launch: the digests of libraries, or the owner service. That guess was wrong.

## Figures

Both releases ran in turn on four CPUs of a busy machine, under `perf stat`, which also counts agents and keepers. Each figure is the CPU time of one job, as the mean of three or five, or the range of two.

| Job | User | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `true` on one node | 1000 | 51 ms | 50 ms |
| `true` on three nodes | nobody | 137 ms | 140 ms |
| Python imports NumPy and mpi4py | nobody | 187 ms | 191 ms |
| The same | 1000 | 158 ms | 232 ms |
| `find -size` over 93,536 files of root's, which takes 0.28 s without ferry | nobody | 1.06 s | 1.02 s |
| The same | 1000 | 0.93 s | 9.1 s |
| Four ranks of `traffic`, 3,000 steps | nobody | 2.41 to 2.44 s | 2.50 to 2.67 s |
| Six sleeping ranks on four nodes, for 30 s | nobody | 0.65 to 0.66 s | 0.83 to 0.84 s |
| 32 short reproducers together, of which 0.3.0 skips two | mixed | 20.4 s | 20.4 s |

## The causes

- **A launch costs what it did.**
- **The small jobs' rise is the first `stat` of each file of another user.** Most of that set's time was such a `find`. The [owner service](groups-and-acls.md) answers in a process of its own, whose time the `find` does not show.
  A question costs about 90 µs of CPU on a busy machine. The service has 29% of it, and the rest is the caller's socket, its two switches, and the table of known answers. No single call has over 11%.
- **The suite hardly pays that,** since its jobs run as root or as nobody, who ask nothing.
- **An idle agent takes 1.5 ms more in each second.** It now also reads `/proc/vmstat` and the peaks of its control groups. Over the whole suite that is about 200 s.
- **The rest of the suite's rise is probably the machine.** The 32 reproducers are listed with 35.2 s in `tests/durations`, from a whole run, and take 20.8 s alone. The first figures came from a quiet machine and the later ones from a full one.
  The tests that compute most were not compared between the releases.
- **A third of a launch is OpenSSL,** in both releases. The measuring machine's configuration puts P-384 first, which OpenSSL 3.0 computes slowly. ferry follows a site's choice of curves, and that is unchanged.

## Options for the owners of files

| Option | Verdict |
|---|---|
| Ask nothing | `ssh` [distrusts root's files](bugs/roots-files-shown-as-nobodys.md) again |
| Keep the connection | It would save about a fifth. Every process would hold a socket that a move and a fork must deal with, which is why the first fix was undone |
| One answer for a whole directory, good for files that have not changed since | The only way to a large gain, by estimate to 20 µs. It needs a scan of the directory at the first `stat`, and rules for links, mounts and a file server's clock. A mistake shows a wrong owner to `ssh` |

None was built, so the cost stays. It is 70 ms for a start of Python, and matters only to a program that walks many files of others.
