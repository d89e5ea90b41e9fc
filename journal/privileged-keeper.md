# A privileged keeper

Hardened sites set `user.max_user_namespaces` to 0, and then no ordinary user's rank could move. In a user namespace, [set-ID programs gain nothing](bugs/set-id-helper-has-no-rights.md).
The rule for an optional privileged program was that no code and no path of the user's meets a privilege.

That is harder than making the namespaces. In a user namespace, a move also uses the namespace's capabilities in the restore target, which the user's agent traces, and for mounts that the user chooses.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Root makes a user namespace for the user | A limit of 0 binds root too, and the user would get the capabilities that the site wants to withhold |
| Give the keeper `CAP_SYS_ADMIN` | It ran a drain in a trial. But the restore target is its fork, and runs whatever calls the agent gives it |
| Give agent and keeper only `CAP_CHECKPOINT_RESTORE` | It would keep `set_tid` and the setting of `/proc/PID/exe`. A tracer needs all capabilities of its tracee, so the user would have it for good, and could choose pids on the host |
| **A program with file capabilities starts the unprivileged keeper, and leaves a broker** | Kept |

File capabilities keep the user's ids. So the kernel checks each path with the user's rights, and there is no id to drop.

## What replaces each capability

| Step | Now |
|---|---|
| A chosen pid or thread id | The broker sets `ns_last_pid` before each `clone3`. The kernel takes that from the writer's own namespace, so the broker lives in it, as process 3. A short process for each request would take a pid of the host, and the search for the first process's pid could then miss for ever by its parity |
| `/proc/PID/exe` | The restore target executes the true program, and never lets it run. That must come before any memory, so a pre-copy mounts the local files first |
| The view of local files | The broker copies, closes and attaches mounts |
| Covers of FUSE mounts, and replacing a mounted file | Left out, since both unmount |

## Set-ID programs or mounts, never both

We first meant to make all mounts `nosuid` at a rank's first request. That is not enough: a `su` that already waits at its prompt would read the user's `/etc`, and the automounter brings new mounts.
Nor is a mount over the user's own directories the only kind needed. A copy of `/tmp` belongs to the user, who could swap a set-ID program's temporary files.
`sudo` also goes by the host name and the boot clock, which every moved rank has from elsewhere.

So the choice is made as the namespaces are, and a confined rank has `no_new_privs` from its init on. Every restore target is confined. Set-ID programs therefore work only until the first move.

## Mounts are not locked

A user namespace locks the mounts that it inherits. These namespaces do not, so the broker must keep those rules itself. It copies only recursively, keeps each copy's descriptor to itself, and never unmounts.
A store lies on a disk that the move has just closed, so the broker must lift read-only flags, but only its own.
Its first record of those had mount ids. The kernel uses an id again, so a dropped copy's id could have come to mean a mount that the host had closed. The broker now holds each such mount open.

## Tests

The cases in `privileged/` forbid user namespaces by a seccomp filter, and install the program in their own mount namespace. Of 55 other cases of local files and ordinary users that were run that way once, 50 passed.
Two assert what a user namespace does to static programs, and two failed in the same way with one. The fifth needs a mounted file replaced, which is a known issue.

## What a second reader (a model) found

The reader went through the source, and tried the guards on a copy in a private mount namespace. No exploit was written. Most finds are rules that the kernel keeps for a user namespace, and not for a holder of `CAP_SYS_ADMIN`.

| Find | Now |
|---|---|
| The new `/proc` had none of the site's options, and showed what the site had covered in it | It gets the options. A cover on anything but an empty directory refuses, as it does in a user namespace |
| A recursive copy leaves out an unbindable mount, and so shows the directory beneath. The mark outlasts `unshare` and `MS_SLAVE` | Any unbindable mount refuses. Clearing the mark needs a path to each such mount, which the user may lack |
| A failure was reported on the caller's descriptors with both capabilities in effect. Some files of `/proc` heed the writer's | They are dropped first, and an exception ends the program without a word |
| On a busy node the reason for a failure was lost in five runs of five. The init ended first, and took the broker with it | The init waits until the broker has ended |
| A `/var/local` that the user cannot list was covered by an empty one, also for set-ID programs | It refuses |
| ferry's three directories allowed programs where the site forbids them in `/tmp` and `/dev/shm` | They are then `noexec` |
| A rank lost its set-ID programs at its first move, without a word | The drain warns. It does not refuse, since every first move would |

One thing cannot be mended while local files travel. The view binds others' files into the user's directories, and a process of the host can reach that view through `/proc/PID/root`. [Security](../docs/reference/security.md#the-privileged-keeper) lists it.
