# What became of the bugs that 0.4.0 was known to have

An independent reader (a model) listed them from the documents, the journal and the tests of e99951c8. This page has those that lose data, give a wrong answer, end a healthy job or weaken security.
"No attempt" means that nobody has tried a fix since that release. The [known issues](../README.md#known-issues) and [the limits](../docs/limits.md) describe what is open.

## Losses and wrong answers

| Bug | End |
|---|---|
| A script reads an old checkpoint on a drained node, or a marker passes a file | Mostly fixed by [rounds](early-rounds.md). A file that gets no copy is named |
| A node leaves between two runs with the earlier runs' files | Fixed under `ferry sbatch` ([journal](bugs/whole-job-goes-on-without-node.md)). Plain `ferry run` only warns |
| A node that is off at the job's end boots with outdated files | [Proof](early-removals.md#other-limits-that-were-weighed-again) that no user can prevent it |
| A moved rank does not see the script's later writes; the final tree fits no order | [Weighed](early-removals.md#other-limits-that-were-weighed-again), no attempt |
| `cp -u` skips input that a rank has removed | [Fixed](bugs/marker-from-before-the-drain.md), but for two seconds |
| Slurm's own `srun` ignores heirs; an heir keeps a file that the ranks had removed | No attempt |
| An outsider first opens a rank's file on a server after the move | No attempt |
| A signal's handler runs in a worker as a move ends | Fixed behind the gate, and [open](bugs/alarm-goes-to-worker.md#what-is-left) elsewhere |
| Files behind an unlistable directory stay behind | No attempt |
| A node that is borrowed again shows removed files | No attempt |
| A stale list hides all older files on a borrowed node | [Fixed](bugs/stale-list-of-older-files.md) by reading, with no test |
| A hard link of parted ranks comes home as a separate file | [One cause fixed](bugs/repeated-return-misses-link.md); one failure stays unexplained |
| A loss of power between waves leaves an older version under a synced name | Fixed ([journal](the-parting.md)) |
| Root's jobs: a service's directory is read on the spare or travels; results outside the roots stay | No attempt |
| A job starts on outdated files without its record and seal | No attempt |
| Attributes of a colleague's file can be changed in the copy | No attempt |
| Static and Go programs see other inode numbers, or break a neighbour's pid lock | No attempt |
| An outsider's mapping, a nameless file on a server, a bare mount point, a replaced `--same-everywhere` directory | No attempt |
| A file server reports a full disk after `write` has returned | No attempt |
| Inode numbers differ after waves; a socket's timeout restarts; guard pages on Linux 6.13 | No attempt |
| A moved rank's background command is killed | No attempt |
| A prolog stages over new output | No attempt |

## Healthy jobs that end or hang

| Bug | End |
|---|---|
| A next run starts on a drained node that is on | No attempt |
| The time of a removal is unknown | [Fixed](bugs/removal-has-no-time.md), but for the second before a move |
| A job exits 125 after its first node's reboot | Fixed for links and open logs; [a tie](bugs/bystanders-log-ends-job.md) for a closed log |
| A spare's death after the first wave ends the job | [No longer by default](no-waves-by-default.md) between nodes with their own disks |
| `rename` between two roots fails; a rank runs out of disk beside outdated files | [Weighed](early-removals.md#other-limits-that-were-weighed-again), with fixes left to try |
| An unused scratch directory vanishes | [A failed attempt](bugs/empty-root-vanishes.md), by hand |
| A job is killed for memory that the booking missed | Fixed for [freed pages](bugs/lazily-freed-memory.md), [mapped files](bugs/mapped-scratch-becomes-memory.md) and [files in memory](bugs/peak-in-temporary-file.md). The older causes had no attempt |
| A message behind a flood waits for minutes | [Fixed](flow-control.md) for nonblocking sends and short messages |
| Device pointers stop the job | Fixed for [reductions](bugs/device-sum-in-session.md); the rest had no attempt |
| An error handler's exception aborts the rank | [Fixed](bugs/handler-throws.md); the static form has not run |
| A parted group can move neither on nor back, or asks for a shared window | The first is narrower, and did not show in 2,097 random drains. The second had no attempt |
| Set-ID programs, `mremap` in a pre-copy, a rejecting firewall, a lock holder's death in the commit, an outside reader of a lock | No attempt |
| A long receive under Open MPI 5, `RTLD_DEEPBIND`, an overflow of `MPI_Bsend`, priority inheritance, `splice` | No attempt |
| A static program's pids, `mbind` after a move, a colleague's file, `noexec`, a job of Flux within a rank, two rejoined agents | No attempt |

## Security

| Bug | End |
|---|---|
| A `chmod` reaches the first node late | [A failed attempt](bugs/late-opener-reads-private-file.md) |
| The privileged keeper's mounts are not locked | [One hole](bugs/keeper-mounts-store-by-path.md) found and closed |
| False claims of memory, false agents, and locks of another user | No attempt |
| A replaced machine's key, a writable `$FERRY_HOME`, a launch without MUNGE, unauthenticated frames, Kerberos tickets | No attempt |
