# How the faults with files of 0.3.0 ended

Release 0.3.0 had 100 known ways in which its handling of files could lose data, give a wrong result or end a healthy job. Most came from a few causes.
A moved rank could write where nothing travels, a spare's input was writable, times stood in for proof that a disk was the one that had been left, and places were mapped by guess.

Each entry was to end in one of three ways: fixed, with a test; refused by name before the commit; or as a [limit](../docs/limits.md), with a proof that a second reader has checked. Every second reader was a model.
Not all did. What is open is among the [known issues](../README.md#known-issues).

| End | Meaning | Rows |
|---|---|---|
| Fixed | The fault is gone | 35 |
| Fixed by naming it | Nothing is lost or hangs in silence any more, but the status is not 0 and the user must act | 8 |
| Refused | ferry declines by name, before the commit or the launch | 8 |
| Limit | The fault stays, and the journal says why | 16 |
| Partly, the rest a limit | A part is fixed or refused, and all the rest is a limit | 30 |
| Partly open | A part has ended, and a part has none of the three ends | 3 |
| Open | No part has ended | 0 |
| All | | 100 |

A file that is only named does not come home. [The remedies](remedies-for-file-limits.md) that a second reader had named for the limits have been tried, except the one for F73. Another second reader then found parts of F25, F65, F73, F88 and F100 for which no attempt had failed. All but those of F25 and F73 have since been fixed or tried.
The fixes also brought new bugs. One is open: [a removal whose time is not known gives a false 125](ties.md#a-removal-and-a-write-of-the-same-contents-at-home). Another, that a job of root's read [a neighbouring directory of the spare's](roots-of-root.md#a-service-beside-the-job), is fixed, and named with status 125 for a large one that looks like a service's.

A second reader (a model) judged the limits that came with those fixes, by reading.

| Limit | Does the proof hold? |
|---|---|
| [A quiet service beside root's job](roots-of-root.md#a-quiet-service) | Yes. It leaves the same traces as staged input, and the attempt lost the only copy of that input |
| [A node's own old files](borrowed-machines.md#older-files) | Yes. To another role they are the machine's own files, which no run of that role has removed. A file from `scp` has the owner and the times of one of the script's |
| [A large service's directory](roots-of-root.md#right-or-loud) | The 125 holds, since carrying the directory barred a drain, and a running database has no consistent copy. The unnoticed `stat` and static program do not: nothing was tried, so they are a known issue |

## The rows

The numbers are those of the list of known issues at 14f9e0fc, sorted by harm. F100 was found while that list was sorted. Some rows are also among [the wrong answers](wrong-answers.md). A name with a slash is a case in [tests/reproducers](../tests/reproducers/README.md). The test of a limit asserts the stated behaviour.

| Row | What it was | End | Test | Journal | Limit checked by a second reader |
|---|---|---|---|---|---|
| F1 | A later job overwrote a silent node's result, which was a hard link on a full spare | **Fixed by naming it.** The result gets no name and waits in its store, with status 125 | `returns/large-result-overwritten-on-full-spare` | [later-job-overwrites-silent-nodes-result](bugs/later-job-overwrites-silent-nodes-result.md) | |
| F2 | Input that the ranks had removed, and that was staged again as a new file after a kill, was removed at home | **Fixed by naming it.** The file stays, and `ferry recover` exits 1 once | `returns/restaged-after-kill`, `returns/restaged-on-wiped-disk`, `returns/restaged-without-times-of-birth` | [ties](ties.md) | |
| F3 | Removed input that `cp` had staged again in place was removed at home | **Fixed by naming it.** The file stays, and the status is 125 | `home/restaged-in-place`, `home/restaged-with-its-times` | [ties](ties.md) | |
| F4 | Removed input that `rsync` or `cp -u` skips is removed at home | **Limit.** | `home/restaged-without-a-trace` | [ties](ties.md) | Yes |
| F5 | A static program's removal of `--same-everywhere` input deleted the spare's | **Fixed.** Such input is read-only from the launch | `home/same-everywhere-static-removal` | [read-only-input](read-only-input.md) | |
| F6 | A removal in a mount below such input, or on a full disk, deleted the spare's | **Fixed.** The input is read-only | `home/same-everywhere-with-mount-below`, `home/same-everywhere-own-mount` | [read-only-input](read-only-input.md) | |
| F7 | A file in `$FERRY_SCRATCH` was removed without a message | **Fixed.** Regular files are copied to the temporary directory, and named | `process/files-left-in-scratch` | [result-left-in-scratch](bugs/result-left-in-scratch.md) | |
| F8 | Under MPICH, `MPI_Abort` ran no `atexit` handler | **Fixed.** The handlers have 2.5 s | `mpi/abort-runs-exit-handlers` | [abort-drops-open-files](bugs/abort-drops-open-files.md) | |
| F9 | A rank's background command was killed after 5 s, with status 0 | **Partly, the rest a limit.** It outlasts the job where its launcher would let it. After a move to another machine it is killed and named, with status 125, since an attempt lost its file | `launchers/background-command-finishes`, `process/daemon-outlasts-job`, `control/daemon-under-slurm`, `process/daemon-of-moved-rank` | [launchers-rules](launchers-rules.md) | Yes |
| F10 | A killed rank's printed lines were lost | **Fixed.** Output is a terminal where the launcher gives one | `launchers/killed-rank-keeps-its-lines` | [launchers-rules](launchers-rules.md) | |
| F11 | `ferry srun -t` cut a checkpoint short | **Fixed.** | `launchers/checkpoint-at-time-limit` | [launchers-rules](launchers-rules.md) | |
| F12 | Removing `--same-everywhere` input freed no room after a move | **Fixed.** The removal fails from the launch, and works without the option | `home/undeclared-input-can-be-changed`, `home/same-everywhere-own-mount` | [read-only-input](read-only-input.md) | |
| F13 | After a move, such a removal failed in another user's process, or without descriptors | **Fixed.** It fails before a move too. The part about descriptors has no test | `home/same-everywhere-is-read-only` | [read-only-input](read-only-input.md) | |
| F14 | A static program found removed input in ferry's hidden annex | **Fixed.** There is no annex | `home/same-everywhere-own-mount` | [read-only-input](read-only-input.md) | |
| F15 | Input stayed in that annex after a lost store or a read-only disk | **Fixed.** There is no annex. The test covers the stores of 0.3.0 | `returns/old-store-gives-input-back` | [read-only-input](read-only-input.md) | |
| F16 | A hard link out of `--same-everywhere` input failed after a move | **Fixed.** It fails before a move too | `home/same-everywhere-is-read-only` | [read-only-input](read-only-input.md) | |
| F17 | No copy was kept for a node with a deadline whose agent was killed | **Fixed.** | `returns/deadline-node-loses-its-agent`, `returns/deadline-node-takes-no-seal` | [no-copy-for-doomed-node](bugs/no-copy-for-doomed-node.md) | |
| F18 | A node that leaves the allocation between two jobs takes earlier files along | **Limit.** | `sites/drained-node-goes-between-runs` | [ties](ties.md) | Yes |
| F19 | In an unprivileged container, root's writes outside its roots stayed on the spare in silence | **Fixed by naming it.** They still stay there, but are named, with status 125. An overlay stands in for the container in the test | `process/root-writes-result-in-container` | [roots-of-root](roots-of-root.md) | |
| F20 | Root's writes outside its roots stayed in silence on a node where other ranks had begun | **Fixed by naming it.** They still stay there, but are named, with status 125 | `returns/roots-result-on-busy-node` | [roots-of-root](roots-of-root.md) | |
| F21 | A user's single file outside the roots was changed on the spare in silence | **Fixed.** Up to 64 readable files travel. Others are refused or named | `returns/users-single-file-written-after-move`, `returns/single-file-comes-home` | [stores-outside-roots](stores-outside-roots.md) | |
| F22 | A job of root's left behind another user's file that it had rewritten | **Refused.** | `returns/root-rewrites-strangers-file` | [roots-of-root](roots-of-root.md) | |
| F23 | Files behind a directory that cannot be listed stayed behind | **Partly, the rest a limit.** Fixed if a rank has opened them through the C library, or a variable or argument names them | `returns/directory-behind-unlistable-one`, `returns/input-behind-unlistable-directory`, `returns/input-read-behind-unlistable-directory` | [directory-behind-unlistable-one](bugs/directory-behind-unlistable-one.md) | Yes, by reading. The kernel gives a user neither a listing nor a watch |
| F24 | Root's result stayed in silence on a disk that only the spare has | **Fixed by naming it.** It comes home only from a directory above the working directory. Elsewhere it is named, with status 125 | `returns/roots-result-on-unrelated-disk-of-spare`, `returns/roots-result-on-disk-of-second-spare` | [roots-of-root](roots-of-root.md) | |
| F25 | A result stayed in silence in a spare's bare mount point | **Partly open.** Root's stays and is named, with status 125, and a user's write fails. Where no trial store can be made, the user's new files on that mount are named. A static program's in the moment of a new mount are a limit, and those behind a directory that cannot be listed are open | `returns/roots-result-under-first-nodes-mount`, `returns/users-result-under-first-nodes-mount`, `returns/users-result-deep-under-first-nodes-mount`, `returns/renamed-result-under-first-nodes-mount`, `returns/later-result-under-first-nodes-mount` | [closed-view](closed-view.md), [remedies](remedies-for-file-limits.md) | The moment of a new mount: yes, since private mounts failed an ordinary job. The directory that cannot be listed: no. A note for each file worked, and one for each directory was not built |
| F26 | Root's `drain --here` missed other users' stores from before a boot, or of 0.2.0 | **Fixed.** The part about 0.2.0 has no test | `returns/drain-here-after-a-boot` | [drain-here-beside-waiting-store](bugs/drain-here-beside-waiting-store.md) | |
| F27 | `ferry recover` kept no copy for a node that was about to be reclaimed | **Fixed.** | `returns/recover-to-reclaimed-node` | [only-copy-sent-to-doomed-node](bugs/only-copy-sent-to-doomed-node.md) | |
| F28 | A drain missed a disk that was mounted during the job and then made read-only | **Fixed.** | `returns/late-disk-made-read-only` | [drain-of-read-only-disk](bugs/drain-of-read-only-disk.md) | |
| F29 | An empty root lost its first node on a spare that could not write it | **Partly, the rest a limit.** Fixed, and refused (`mounts`) for a used root if the spare has only a smaller disk for it. A root in a directory that cannot be listed is a limit after an attempt, and a disk that hangs at the arrival by reasoning alone | `returns/empty-root-used-on-read-only-spare`, `returns/unused-top-directory-that-spare-lacks` | [root-passed-over-by-a-spare](bugs/root-passed-over-by-a-spare.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. The cover failed an ordinary job. A mount needs a lookup, which a hung disk does not answer |
| F30 | A root with a bind mount or a left-out path lost its first node on such a spare | **Fixed.** | `returns/empty-root-used-on-read-only-spare`, `returns/passed-over-root-hides-input` | [passed-over-root-travels-in-part](bugs/passed-over-root-travels-in-part.md) | |
| F31 | Root's removal of one name from a store counts as the ranks' own | **Limit.** | None | [ties](ties.md) | Yes |
| F32 | An epilog takes the store of a killed job | **Limit.** `ferry recover` exits 1 | `returns/store-taken-by-epilog` | [ties](ties.md) | Yes |
| F33 | A first node that was up with no agent counted as gone, though its disk had lost writes | **Fixed.** | `returns/booting-node-counts-as-gone` | [booting-node-counts-as-gone](bugs/booting-node-counts-as-gone.md) | |
| F34 | A kept copy brought back a file that a later run had removed | **Fixed.** `ferry recover --drop-copies` still delivers the copy | `returns/kept-copy-undoes-later-removal` | [kept-copy-misses-later-changes](bugs/kept-copy-misses-later-changes.md) | |
| F35 | A kept copy gave another job's outdated duplicate the name | **Fixed.** | `returns/bystanders-kept-copy-gets-the-name` | [kept-copy-misses-later-changes](bugs/kept-copy-misses-later-changes.md) | |
| F36 | A kept copy was not delivered to an old image with newly staged input | **Fixed.** | `returns/kept-copy-beside-restaged-backup` | [kept-copy-beside-restaged-restart](bugs/kept-copy-beside-restaged-restart.md) | |
| F37 | A cleaner that spares an entry, or needs no boot, counts as the user | **Limit.** | None | [ties](ties.md) | Yes |
| F38 | An old disk that merely lacked the output was taken for up to date | **Fixed.** | `returns/old-disk-lacks-kept-output` | [kept-copy-dropped-without-proof](bugs/kept-copy-dropped-without-proof.md) | |
| F39 | A job began on outdated files if no record could be read | **Refused.** If `$FERRY_HOME` lacks the record, the seal refuses a job with the same working or declared directory | `returns/rerun-without-readable-record`, `returns/rerun-with-another-home` | [rerun-while-home-stalls](bugs/rerun-while-home-stalls.md), [seals](seals.md#the-bar) | |
| F40 | A job began on the outdated files of a replaced machine | **Refused.** | `returns/rerun-on-machine-with-successor`, `returns/rerun-on-replaced-machine-without-seal`, `returns/rerun-on-replaced-machine-that-lacks-output` | [rerun-on-replaced-machine](bugs/rerun-on-replaced-machine.md) | |
| F41 | `drain --here` missed waiting stores while `$FERRY_HOME` stalled | **Refused.** The test failed once in nine runs, and the cause that was then mended is not confirmed | `returns/drain-here-while-home-stalls` | [rerun-while-home-stalls](bugs/rerun-while-home-stalls.md) | |
| F42 | `ferry stop` waited for a rebooted node's files only on the launcher's host | **Fixed.** | `returns/stop-from-another-host`, `returns/stop-with-another-home` | [stop-returns-before-files](bugs/stop-returns-before-files.md) | |
| F43 | `ferry recover` exited 0 without a store of 0.2.0 on an unmounted second disk | **Fixed.** | `returns/old-store-under-littered-mount-point` | [old-store-on-one-of-two-disks](bugs/old-store-on-one-of-two-disks.md) | |
| F44 | An heir kept a staged file that the ranks had removed before they left | **Partly, the rest a limit.** Fixed for files that were staged in the allocation, in the job's directories. Others are a limit | `sites/heir-keeps-file-removed-before-drain`, `sites/heir-keeps-unrelated-files` | [places](places.md) | Yes |
| F45 | Outside Slurm, a machine that replaced a node kept its own staged input | **Partly, the rest a limit.** Fixed for names that the group has, or has removed since it left. A newer file outside the job's directories gives 125. Earlier removals and hidden files are a limit | `sites/successor-keeps-staged-input`, `sites/successor-has-newer-input-elsewhere` | [places](places.md) | Yes, but not for hidden files |
| F46 | An heir kept newer staged input outside the job's directories | **Refused.** The next launch is refused, if both versions date from the allocation | `sites/heir-has-newer-input-elsewhere` | [places](places.md) | |
| F47 | A rank on an heir looked in the scratch directory that is named after the heir | **Fixed.** | `sites/next-run-has-spares-scratch-name` | [next-run-has-spares-scratch-name](bugs/next-run-has-spares-scratch-name.md) | |
| F48 | A new list of all remaining nodes was reordered | **Refused.** | `sites/new-list-in-own-order` | [places](places.md) | |
| F49 | A new list of hosts with uneven repeats was mapped in blocks | **Refused.** Without an heir it is fixed | `sites/new-list-with-uneven-turns`, `sites/new-list-with-uneven-turns-and-heir` | [places](places.md) | |
| F50 | A list that took a CPU from each of several unequal nodes shifted ranks | **Refused.** That needs an earlier launch with as many ranks | `sites/new-list-spares-a-cpu-of-each` | [places](places.md) | |
| F51 | Places were lost after `ferry recover` if a first node had taken another's ranks | **Fixed.** | `sites/first-node-keeps-place-after-recover`, `sites/place-without-a-spare` | [places-lost-after-recover](bugs/places-lost-after-recover.md) | |
| F52 | After a hand-back, Slurm's own `srun` gave tasks other nodes' files | **Partly, the rest a limit.** Fixed in a shell that has evaluated `ferry slurm-env`. Elsewhere it is a limit | `sites/places-lost-in-plain-srun` | [places](places.md) | Yes |
| F53 | Root's private `/tmp` did not reach the heir's | **Fixed.** The test skips if `TMPDIR` is below `/tmp` | `sites/roots-private-tmp-misses-heir` | [roots-private-tmp-misses-heir](bugs/roots-private-tmp-misses-heir.md) | |
| F54 | A container job on a file server made its directory on a node without that mount | **Partly, the rest a limit.** Fixed for the kernel's NFS server, and for any mount in the node's fstab | `sites/container-launched-on-file-server`, `sites/container-launched-on-other-server` | [container-on-unmounted-server](bugs/container-on-unmounted-server.md) | Yes, by reading. Two cases with the same traces demand opposite results |
| F55 | Two jobs that left a node in turn before its reboot got a false 125 | **Fixed.** | `returns/two-jobs-leave-in-turn-before-reboot` | [two-jobs-and-a-reboot](bugs/two-jobs-and-a-reboot.md) | |
| F56 | Another program renews its file before and after a reboot, and the job gets a false 125 | **Limit.** Both versions stay | `returns/bystanders-file-and-a-reboot` | [ties](ties.md) | Yes |
| F57 | Parted ranks and a new agent gave a false 125 | **Partly, the rest a limit.** Fixed. A write in the last second before a kill is a limit | `returns/parted-ranks-and-a-reboot`, `returns/staying-rank-meets-its-duplicate`, `returns/staying-ranks-last-write` | [seals](seals.md) | Yes |
| F58 | A mapped file that was written near a move gave a false 125 | **Partly, the rest a limit.** Fixed for the job's ranks. A process outside the job is a limit | `returns/staying-rank-stores-to-mapping` | [seals](seals.md) | Yes |
| F59 | A silent node's files took the names of a holder's own, which were away | **Fixed.** | `returns/silent-node-takes-name-of-returning-file` | [silent-node-takes-name-of-returning-file](bugs/silent-node-takes-name-of-returning-file.md) | |
| F60 | Output that a prolog staged over lost its name, with status 0 | **Fixed by naming it.** It still loses its name. Both versions stay and are named, with status 125 | `returns/new-output-staged-over` | [ties](ties.md) | |
| F61 | A moved rank does not see what is added to a log on its first node | **Limit.** | `home/wrapper-reads-launchers-log` | [ties](ties.md) | Yes |
| F62 | A query at home of a moved rank's SQLite database gives 125 | **Limit.** Both versions stay | `home/database-read-at-home` | [ties](ties.md) | Yes |
| F63 | `tar` fails on a store within a root | **Partly, the rest a limit.** Fixed if `/var/tmp` is on the root's disk. Two attempts for other roots were removed | `returns/tar-beside-returned-group`, `home/store-seen-by-script` | [stores-outside-roots](stores-outside-roots.md) | Yes. The second attempt works where `/var/tmp` is as large, so there it is a choice |
| F64 | A moved rank read the old version of another user's replaced file | **Partly, the rest a limit.** It sees replaced, added and removed names after a moment. New names that the user may write are a limit | `returns/replaced-input-reaches-moved-rank`, `returns/staged-input-renewed-on-spare`, `returns/others-names-come-and-go` | [spares-entries-are-pinned](bugs/spares-entries-are-pinned.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. The attempt to show a writable new name lost a result |
| F65 | A link to a root went unnoticed if the spare lacked it | **Partly, the rest a limit.** Refused for links that the search meets, that the job names, or through which a rank has opened a file or changed its directory. A first use after the move is a limit | `returns/deep-link-differs-on-spare`, `returns/colleagues-link-differs-on-spare`, `returns/deep-link-differs-in-roots-job`, `returns/link-entered-by-chdir`, `returns/link-on-relative-path`, `returns/link-below-working-directory` | [deeper-link-differs-on-spare](bugs/deeper-link-differs-on-spare.md), [remedies](remedies-for-file-limits.md) | Yes |
| F66 | A stop file does not reach a group beside unmoved ranks | **Limit.** | `late/stop-file-beside-unmoved-rank`, `late/stop-file-beside-static-program` | [ties](ties.md) | Yes |
| F67 | A stop file with contents stays on the spare | **Limit.** | None | [ties](ties.md) | Yes |
| F68 | A moved rank misses an outsider's stores to a mapped file that the rank had closed | **Partly, the rest a limit.** Refused (`local-sharing`) in the job's own directories. Elsewhere it is a limit | `home/closed-file-mapped-at-home` | [closed-file-mapped-at-home](bugs/closed-file-mapped-at-home.md) | Yes. For a mapping that exists already it is a choice |
| F71 | A new directory in a btrfs subvolume showed another device | **Fixed.** | `sites/new-directory-in-subvolume`, `sites/new-directories-in-two-subvolumes` | [new-directory-in-subvolume](bugs/new-directory-in-subvolume.md) | No limit is left |
| F72 | A moved rank may link a colleague's read-only file | **Partly, the rest a limit.** The link fails as at home, unless a static program makes it | `home/link-to-colleagues-file` | [copy-of-colleagues-file-is-own](bugs/copy-of-colleagues-file-is-own.md) | Yes, for the kernel's part |
| F70 | A pid in a lock file is taken for stale | **Partly, the rest a limit.** Fixed for `ps -p`, root's set-group-ID programs, static programs with glibc or musl, and Go programs without C code. A limit for other programs without ferry's library | `test_ps_finds_a_neighbour`, `process/pid-lock-of-static-program`, `process/pid-lock-of-static-pie`, `process/pid-lock-of-musl-program`, `process/pid-lock-of-dynamic-go-program` | [pids-of-neighbours](pids-of-neighbours.md), [one-pid-namespace](one-pid-namespace.md) | |
| F69 | A move missed a stuck process's mapping of the rank's file | **Partly, the rest a limit.** Refused, also if that process may have got the descriptor over a socket that it still has. One that has closed all its sockets is a limit, after an attempt that barred ordinary drains | `process/stuck-stranger-maps-untouched-page`, `process/stuck-stranger-has-ranks-descriptor` | [stuck-stranger-maps-untouched-page](bugs/stuck-stranger-maps-untouched-page.md) | Yes |
| F73 | A moved rank may change its copy of a colleague's file or directory | **Partly open.** A change by name fails as at home. Static programs are a limit, and `fchmod` and `futimens` are open | `home/colleagues-directory-keeps-its-names`, `home/colleagues-file-keeps-its-properties`, `home/colleagues-file-stays-read-only`, `home/link-to-colleagues-file` | [copy-of-colleagues-file-is-own](bugs/copy-of-colleagues-file-is-own.md), [remedies](remedies-for-file-limits.md) | For static programs: yes. For `fchmod` and `futimens`: no, since wrappers would very likely work |
| F74 | Code that passes no wrapper sees a file server's old names or pages | **Partly, the rest a limit.** Old pages are fixed for static and Go programs. The rest is a limit | `process/old-pages-of-static-program` | [call-filter](call-filter.md) | Yes |
| F75 | Code that passes no wrapper lists a directory in another order after a move | **Partly, the rest a limit.** Refused (`listing-order`) for a library of Go's. Hand-written calls and a later static program are a limit | `process/listing-order-of-ended-go-library`, `process/listing-order-of-later-static-program` | [call-filter](call-filter.md) | Yes |
| F76 | An ordinary user's static programs miss the user's other groups | **Partly, the rest a limit.** Fixed for static Go programs without cgo. For a program with a C library an attempt failed | `process/static-go-program`, `process/groups-of-static-program` | [call-filter](call-filter.md) | Yes, but for a second Go program under the first's filter |
| F77 | Code that passes no wrapper sees other inode numbers after a move | **Partly, the rest a limit.** Fixed for `syscall()`, and refused (`file-attributes`) for a running static or Go program. Hand-written calls and a later static program are a limit | `limits/ids-by-raw-call`, `limits/ids-of-running-static-program`, `limits/ids-of-later-static-program` | [call-filter](call-filter.md) | Yes |
| F78 | An outsider gets a moving `flock` for writing | **Partly, the rest a limit.** Refused (`lock-gap`) if the source shows that process, which may be a rank of another ferry job. An unseen one is a limit | `state/reader-lets-writer-take-lock`, `state/other-job-has-locked-file-open`, `limits/outside-reader-takes-lock` | [lock-gap](lock-gap.md) | Yes |
| F79 | With parted ranks, a hard link comes home as a copy | **Partly open.** Three forms are fixed. The third, a return's second plan, has the symptom of the listed random case, which has not come again in 31 runs. Nothing proves that it was the cause | `merge/link-made-between-moves`, `merge/link-broken-between-moves`, `merge/parted-ranks-link-at-random` (failed once), `Home.PartedCopiesKeepTheLinksOfEqualFiles` | [parted-copies](parted-copies.md) |  |
| F80 | An outside reader of a moving lock hung the job | **Fixed by naming it.** At a deadline the job stops with 125, and names the file | `test_a_reader_that_waits_for_another_ranks_lock_stops_the_job_at_the_deadline` | [lock-gap](lock-gap.md) | |
| F81 | A disk that the spare mounted late hid the store | **Partly, the rest a limit.** Fixed for a disk that the first node or the spare's fstab has. Otherwise the job still ends with 125, since an attempt lost a killed job's files | `returns/spares-disk-is-mounted-late`, `returns/empty-root-under-late-mount`, `returns/late-mount-on-littered-directory`, `returns/late-mount-known-only-to-fstab` | [spares-disk-is-mounted-late](bugs/spares-disk-is-mounted-late.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. The attempt turned a status of 125 into a lost result |
| F82 | A moved rank cannot replace another user's entry in a directory that is not sticky | **Partly, the rest a limit.** Fixed for a file that a variable or an argument names. For others an attempt barred an ordinary drain | `returns/colleagues-restart-replaced-on-shared-disk` | [staged-file-on-shared-disk](bugs/staged-file-on-shared-disk.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. To carry only small files was not tried, and would leave the limit for large ones |
| F83 | After a move, root cannot remove or rename its working directory | **Partly, the rest a limit.** Fixed for one such as `/data/run`. A top directory is a limit, and so is one directly in `/home`, another user's directory or the system's, after an attempt | `process/root-removes-its-working-directory` | [roots-of-root](roots-of-root.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. A mount point cannot be renamed, and the attempt only moved that failure to the files beside it |
| F84 | An unused scratch directory vanished in a move | **Partly, the rest a limit.** Fixed, unless it is in a directory that cannot be listed. A cover for that failed an ordinary job | `sites/empty-scratch-vanishes`, `returns/unused-top-directory-that-spare-lacks`, `returns/first-write-behind-unlistable-directory` (still fails) | [empty-root-vanishes](bugs/empty-root-vanishes.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. Without a listing, a cover hides either the root or the spare's other names |
| F85 | After a roll, outdated files fill a disk | **Partly, the rest a limit.** Refused (`mounts`) if the largest output could not be replaced there. Later files cannot be foreseen. On the group's own first node, an attempt barred a healthy job's way back | `sites/roll-fills-the-disk` | [outdated-files-fill-disk](bugs/outdated-files-fill-disk.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. The two jobs look the same at the move |
| F86 | A program that is built after a move cannot run on a `noexec` spare | **Partly, the rest a limit.** Refused (`mounts`) for a root that the job has used. Fixed for an unused one if the spare has another disk as large. A smaller disk failed an ordinary job | `sites/program-built-for-noexec-spare`, `returns/program-built-in-unused-root`, `returns/program-built-in-largest-noexec-root` (still fails) | [spare-is-mounted-noexec](bugs/spare-is-mounted-noexec.md), [remedies](remedies-for-file-limits.md) | Yes, by reading. The two jobs look the same at the move, and each choice fails one of them |
| F87 | If a cleaner took only a decoy, the job ended with 125 and `ferry recover` refused | **Partly, the rest a limit.** `ferry recover` delivers the files, and exits 1. The 125 is a limit | `late/cleaner-takes-only-a-decoy`, `late/decoy-bars-recover`, `late/decoy-of-removed-file-ends-job` | [ties](ties.md) | Yes |
| F88 | Files that fit only as XFS clones did not come home | **Fixed.** | `sites/clones-do-not-fit-at-home`, `sites/changed-clones-come-home`, `sites/linked-clones-come-home`, `sites/large-clone-comes-home` | [clones-do-not-fit-at-home](bugs/clones-do-not-fit-at-home.md), [remedies](remedies-for-file-limits.md) | No limit is left |
| F89 | Another job rewrites its files on a wiped first node, and the job gets a false 125 | **Limit.** Both versions stay | `returns/other-job-rewrites-on-wiped-disk` | [ties](ties.md) | Yes |
| F90 | Another program rewrites its file in the job's directory after a reboot, and the job gets a false 125 | **Limit.** Both versions stay | `returns/bystanders-file-in-jobs-directory` | [ties](ties.md) | Yes |
| F91 | An ordinary user's rank sees root's files as nobody's | **Fixed.** Code that passes no wrapper is under F76 | `apps/ssh-refuses-sites-settings`, `apps/winbind-distrusts-its-socket`, `apps/owners-of-files` | [roots-files-shown-as-nobodys](bugs/roots-files-shown-as-nobodys.md) | |
| F92 | A standing agent did not make its removed `TMPDIR` again | **Fixed.** | `returns/old-tmpdir-removed-between-jobs` | [tmpdir-removed-between-jobs](bugs/tmpdir-removed-between-jobs.md) | |
| F93 | After a roll of all nodes under Slurm, no files came home | **Fixed.** | `sites/first-allocation-ends-before-job`, `test_a_roll_of_all_nodes_leaves_the_results_as_they_are` | [roll-under-slurm-calls-all-nodes-gone](bugs/roll-under-slurm-calls-all-nodes-gone.md) | |
| F94 | A `chmod` on the spare of a file outside the roots gave 125 | **Fixed.** | `returns/bystander-changes-single-file` | [bystander-changes-single-file](bugs/bystander-changes-single-file.md) | |
| F95 | Output is lost if the launcher's disk stays full | **Limit.** The status is 125 | `control/disk-stays-full` | [brief-full-disk](bugs/brief-full-disk.md) | Yes |
| F96 | `rename` and `link` between two roots fail after a move | **Limit.** It was one before. The kernel forbids both across mounts | None | [remedies](remedies-for-file-limits.md) | Yes, while each root is a mount of its own. The call fails loudly. The attempt by hand left open files with no path, which is worse |
| F97 | An outsider first opens a rank's file on a server after the move | **Limit.** It was one before | `test_limit_an_outsider_that_first_opens_the_file_after_the_move_writes_from_another_client` | [file-servers](file-servers.md) | Only [earlier](limits-checked.md), with a remedy that nobody has tried |
| F98 | A process outside the job gets a lock that is changing hosts | **Partly, the rest a limit.** Refused (`lock-gap`) if the source shows that process, which may be a rank of another ferry job. An unseen one is a limit | `state/reader-lets-writer-take-lock`, `state/other-job-has-locked-file-open`, `limits/outside-reader-takes-lock` | [lock-gap](lock-gap.md) | Yes |
| F99 | A first node that returns after the job shows outdated files to other programs | **Limit.** It was one before | None | [silent-first-node](silent-first-node.md) | Yes. Nothing of ferry's runs on a node that has just booted |
| F100 | While the job runs, its script reads an outdated checkpoint on the first node, with no error | **Partly, the rest a limit.** Finished files reach the first node within seconds. That delay, a node that nothing reaches, and [some files that wait for the return](../docs/reference/early-copies.md#what-waits-for-the-end-of-the-job) are a limit. For an old file with several names two attempts failed | `home/script-saves-checkpoint`, `home/script-follows-log`, `home/script-saves-sparse-checkpoint`, `home/script-saves-linked-checkpoint`, `home/script-saves-reserved-checkpoint` | [early-copies](early-copies.md), [remedies](remedies-for-file-limits.md) | The delay and a node that nothing reaches: yes. An old file with several names: yes, by reading the two attempts, which split a link or lost a line. To rewrite it in place and link its new names was not tried |
