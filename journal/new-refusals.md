# Moves that worked at 0432b01, and are now refused

Each could lose data, change a result or end the job. The list is taken from the costs in [bugs](bugs/README.md).
[Six real applications](applications.md#six-applications-two-users) still drain onto an empty spare with no `--accept`.

| Move | `--accept` |
|---|---|
| [Parting or joining ranks](local-directories.md#moves-that-worked-before-and-now-need---accept) that write to a node's disk, or have their working directory there | `local-sharing` |
| Onto a node whose local directories differ, also in [a program](bugs/program-not-compared.md), [behind a link](bugs/link-to-another-disk.md) or in [a listed home directory](bugs/listed-home-directory.md) | `local-files` |
| Onto a node without room for [the rank's peak](bugs/booking-ignores-peak-memory.md) | `peak-memory` |
| A drain of a node with [the only copy of an exited rank's file](bugs/exited-ranks-output.md), or [its `TMPDIR`](bugs/exited-ranks-tmpdir.md) | `exited-files` |
| A drain's exit 0, if [a mount cannot be synced](bugs/static-helper-not-synced.md) | `unsynced-mounts` |
| A drain's exit 0, while another of the user's jobs needs the node, or [has its launcher there](bugs/launcher-of-other-job.md) | None; `--stay-on` |
| Parting a rank from [an exited neighbour's local files](bugs/parted-from-exited-neighbour.md) | `exited-files` |
| A rank that may know the inode numbers of [over 250,000 local files](bugs/forgotten-ids.md) | `local-files` |
| A rank that has [locked a file at a FUSE server](bugs/lock-at-fuse-server.md), until it closes that | `attributes` |
| Parting ranks while one holds a lock that a FUSE mount keeps within their node | `local-sharing` |
| Parting or joining ranks that have used [an exclusive lock or a named pipe](bugs/local-lock-parted.md) on a node's disk, or [each other's temporary files](bugs/temporary-files-parted.md) | `local-sharing` |
| Onto a node where [a rank in another container](bugs/two-containers-joined.md) arrives in the same local directory | `local-sharing` |
| Onto a node that still has [a file which an exited neighbour has removed](bugs/exited-neighbour-removed.md) | `local-files` |
| A rank that has [changed the rights of a directory](bugs/staged-directory-mode-undone.md) which the destination has with others | `attributes` |
| A rank whose lock [somebody holds on the destination's own copy](bugs/lock-on-other-copy.md) | None |
| A rank with [a failed write](bugs/write-error-swallowed.md) in an open file | `write-errors` |
| Parting [two writers of one file](bugs/cap-shared-log.md) on a file server, after many other files | `nfs-writers` |
| A rank with [a nameless file](bugs/nameless-files.md) that another may use | `nameless-files` |
| A file that [more users could reach](bugs/file-loses-its-shield.md) at the destination | `file-attributes` |
| [A program](bugs/built-for-newer-cpu.md) or [library](bugs/library-built-for-newer-cpu.md) with instructions that the destination lacks | `cpu` |
| A rank with [keys of its own](bugs/own-keyring.md) | `credentials` |
| A rank beside one that has [a System V object](bugs/semaphore-id-by-message.md) | `ipc-objects` |
| A file that is both open and [mapped](bugs/lock-through-mapping.md), if ferry cannot tell from which descriptor: with `mlock`, seals, guards or a NUMA policy, or on a file system that joins no mappings | `attributes` |
| A deleted file whose second descriptor would lose `O_NOFOLLOW` | `attributes` |
| A program with calls that take a System V id, on a node that has such an object | `ipc-objects` |
| A written local file with [several hard links](bugs/hard-link-to-staged-file.md), or one that [cannot be read](bugs/unreadable-file-counts-as-removed.md) | None |
| Sockets, hard links, named pipes or over 4,096 files in [a `TMPDIR` that the job has set](bugs/tmpdir-of-job-script.md) | None; unset it |
| A rank with an open file that [a raw system call has made with `O_TMPFILE`](bugs/exclusive-file-by-raw-call.md) | `nameless-files` |
| A rank whose [notes have overflowed](bugs/notes-on-failing-tmpdir.md) | None |
| A path that [another user owns only at the destination](bugs/owners-in-container.md) | None |

Users will meet the first most often. With input on each node's disk, or scratch files there, the applications' ranks move only with all of their node.
