# Groups and ACLs in an ordinary user's namespace

A rank of an ordinary user runs in a user namespace, which can map one user and one group. Every other id reads as 65534, and
cannot be written. With no move, `sed -i`, `gzip` and `cp -p` therefore [gave a project's file to the primary group](bugs/project-group-lost.md) with status 0,
and `cp -p` could [keep the wrong ACL](bugs/copy-with-other-acl.md).

## Options

All but the last were only reasoned about.

| Option | Why not |
|---|---|
| Stop the program when `chown` gets 65534 | That number also stands for root's group. `cp -p /etc/hosts .` would end a job that `mpirun` keeps |
| Give `chown` another error | `sed` and `gzip` ignore its result |
| At `chown`, take the group of the file last shown with 65534 | A guess. A tool that reads a whole tree first would give files to the wrong project |
| Delete the wrapper that pretended to set an ACL | `cp -p` would fail in every project directory again, and groups would stay lost |
| Repeat the call outside the namespace | Chosen. The kernel gives every answer |

## The owner service

Before the keeper enters the namespace, it forks a process that stays outside. That has the user's own rights, and no others. It listens on a socket
that only the rank's mounts show. The preloaded library passes it the file's descriptor:

- after a `stat` that shows 65534, [if the file's name does not do](bugs/roots-files-shown-as-nobodys.md);
- after a `chown` or a write of an ACL that has failed with `EINVAL`;
- after a read of an ACL;
- for `getgroups`, without a file. A program that compares a file's group with that list would otherwise think that it had lost a right.

The agent could have served these. But a rank's children have no line to it, and a call on a hung file server would have needed a thread of its own.

| Call, median of three runs on a busy machine | Before | Now |
|---|---|---|
| `stat` of a file of the primary group | 4.7 µs | 3.9 µs |
| `stat` of a file of a project's group | 4.9 µs | 36 µs |
| `stat` of one of root's files | 3.5 µs | 41 µs |

Root pays nothing. Each rank of an ordinary user has one more sleeping process.

## Moves

A call holds a socket to the outside, which cannot move. The first version refused such a freeze as transient, on the guess that a call is too short to be met.
With a wrapper that made these calls without a pause, a drain then needed up to four attempts. Now the freezer lets such a process run for a millisecond and
stops it again, up to 100 times. In the same test, the last 10 of 20 drains, whose reports were read, each took one attempt; all 20 succeeded.

## What is left

A static program [stops the job](static-programs.md#groups). A raw system call passes no wrapper. It sees 65534, and its `chown` fails with `EINVAL`, as before. So does a process that has no free descriptor.
The number 65534 is assumed: a host with another `kernel.overflowgid` behaves as before.
