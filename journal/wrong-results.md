# How the 32 wrong results ended

At 73ba6eef the README had a section "A result can be wrong, or data lost", with 32 entries. Fixing such entries one by one had not converged, because ferry guessed what a rank has touched,
what it will touch, and which of the destination's files stand for its own. Now a group moves whole, with all its local files.

An entry *moves* rightly, is *refused* by name, or is a [limit](../docs/limits.md). A name with a slash is a case in [tests/reproducers](../tests/reproducers/README.md).
A case of the kind "must not harm" accepts a right move or a refusal, so the third column gives the rule that applies. *Open* marks a remainder that is among the
[known issues](../README.md#a-program-can-get-another-result-or-lose-data).

A refusal or a stop is no fix. Entries 2, 3, 19, 22, 24 and 28 end only by a refusal, and with its `--accept` the fault remains. So do parts of 4, 5, 12, 17 and 18, and 1, 7 and 10 for a user who parts a group.
The pids of entry 31 end by a stop. [Some cases pass by an edit](changed-tests.md#weaker-because-the-product-now-promises-less-or-the-fault-is-a-limit), and are no evidence of more.

| # | Entry | Ended | Tests |
|---|---|---|---|
| 1 | Ranks first write one file of a server after they are parted | A group moves together; parting is refused as `local-sharing` | `test_writers_that_first_open_a_file_after_they_are_parted_lose_no_line` |
| 2 | A rank is parted from an outside writer | Refused as `nfs-writers`. **Limit** for one that opens the file later ([proof](file-servers.md#what-is-left-and-why)) | `process/parted-from-outside-writer`, `test_limit_an_outsider_that_first_opens_the_file_after_the_move_writes_from_another_client` |
| 3 | Old pages; a FUSE program's cache | Refused as `old-pages` and `fuse` | `process/stale-page-mapped-by-outsider`, `process/cache-within-fuse-program` |
| 4 | A raw write to a silent server | All is synced, or the drain fails as `unsynced-mounts` | `process/raw-write-to-silent-server`, `test_a_silent_server_bars_the_loss_of_power_only_if_data_waits_for_it` |
| 5 | A joined directory; a FUSE lock; a neighbour's inode number | Moves; refused as `fuse`; moves | `process/private-directory-joined`, `process/fuse-lock-joined-later`, `process/ids-of-neighbours-file` |
| 6 | Input that no rank has used yet | Moves. Input in no root, which the user cannot write, must be the same on all nodes, as programs must | `test_input_that_no_rank_has_used_yet_is_the_same_after_a_move` |
| 7 | A local file that is first shared later | As 1 | `process/local-file-shared-later` |
| 8 | Joined with a rank of another container | Moves, into a private store | `control/container-joins-resident` |
| 9 | What an exited neighbour has removed is back | Moves | `process/exited-neighbour-removed-link`, `process/exited-neighbour-removed-directory`, `process/exited-neighbour-removed-others-file` |
| 10 | Temporary files that ranks hand each other | As 1 | `process/temporary-handed-over-across-move`, `process/temporary-only-tested-parted`, `process/temporary-filled-by-neighbour`, `process/readable-temporary-parted` |
| 11 | A raw write stays behind | Moves, or is refused for a job of root's that writes outside its roots. *Open* for its `truncate` | `process/raw-write-stays-behind` |
| 12 | An exited rank's static output | Moves with the group, or is refused as `exited-files` if no rank is left | `process/exited-static-output-built-in`, `process/static-first-output-without-env` |
| 13 | Staged times, modes and flags | Moves | `process/staged-time-differs`, `process/staged-directory-time-differs`, `process/staged-directory-flag-undone`, `process/staged-directory-mode-by-cp`, `process/staged-directory-mode-under-other-name`, `process/staged-directory-remade` |
| 14 | Disks without times of birth or attributes | Moves | `process/exited-neighbours-directory-without-birth`, `disks/unfinished-directory-without-attributes` |
| 15 | The order of a listing | Moves. *Open* on ext4 for `getdents` and static programs | `process/listing-order` |
| 16 | A library without start files | Moves | `limits/library-without-start-files` |
| 17 | Inode numbers by raw calls | A static program with an open local file is refused as `file-attributes`. Otherwise a **limit** ([proof](bugs/forgotten-ids.md)). *Open* for a server's outdated cache | `limits/ids-by-raw-call`, which is expected to fail |
| 18 | A nameless file that an outsider shares | Moves on NFS; a relinked local mapping is refused as `nameless-files`. **Limit** on other servers ([proof](file-servers.md#what-is-left-and-why)) | `test_a_removed_file_stays_the_one_that_another_machine_has_open`, `limits/users-mapping-relinked-elsewhere`, `limits/nameless-file-of-outsider` |
| 19 | An outsider's System V id | Refused as `ipc-objects` | `limits/outsiders-id-in-perl` |
| 20 | A stranger takes the lock | Moves, through a shared lock. **Limit** for readers and write-only descriptors ([proof](file-servers.md#what-is-left-and-why)) | `test_no_stranger_gets_the_lock_exclusively_while_it_changes_hosts`, `test_limit_a_stranger_can_take_a_shared_lock_in_the_gap`, `test_limit_a_stranger_can_take_the_posix_lock_of_a_write_only_descriptor_in_the_gap` |
| 21 | `linkat` succeeds twice | **Limit**, [harmless](harmless-changes.md) | None; its case demanded the failure |
| 22 | A key that is changed in place | Refused as `credentials` | `limits/key-changed-in-place` |
| 23 | CPU time in `/proc`, `f_fsid` | **Limit**, [harmless](harmless-changes.md) | None; its case demanded that `/proc` go on |
| 24 | A raw lock at a FUSE server | Refused as `fuse` | `process/raw-lock-at-fuse-server` |
| 25 | A partly reserved file on an old tmpfs | Moves, reserved whole. Space that may lie beyond the end is refused as `file-attributes` | None on such a kernel; `process/partly-reserved-file` on newer ones |
| 26 | A twin's reads show | **Limit**, [harmless](harmless-changes.md) | `test_a_twins_read_shows_as_any_readers_would_and_changes_nothing` |
| 27 | `mremap` fails, or succeeds | Moves. *Open* for most mappings that the kernel had kept apart | `limits/mremap-of-replaced-mappings`, `limits/mremap-over-strangers` |
| 28 | `close` on FUSE at the freeze | Refused as `fuse` | `process/fuse-close-in-the-gap` |
| 29 | Raw guard pages on Linux 6.13 to 6.18 | **Limit**, [harmless](harmless-changes.md) | None, for want of such a kernel |
| 30 | MPICH's distributed graph | Is right: ferry carries out the call | `mpi/dist-graph-under-mpich` |
| 31 | A static program's pids; `cp -p` with ACLs | Stops the job with an error that names the cause; is right | `limits/pids-of-static-program`, `process/copy-with-nested-acl` |
| 32 | Python's short write | Is right | `process/python-helper-short-write`, `process/python-by-dlopen-short-write` |

One more was found later, by plain use: [a job script copied the old restart file home](bugs/stage-out-after-drain.md). [Files go home](files-go-home.md) has ended that.
A search for faults in the new design found others, in the links that once led to a store, and in the return. Their tests are in `tests/system/test_files_beside_others.py`, and the known issues list those that are open.

Nine remainders of this table have [a page of their own](rare-wrong-results.md).
