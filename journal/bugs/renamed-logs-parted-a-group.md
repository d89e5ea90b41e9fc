# Renaming the ranks' logs between two waves hung the job

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** A script rotated the open logs. Neither way could then go on, and the job could not exit.

**The cause.** Both ways demanded each file under its old name. The way back also failed for a file that was open for writing and had mode 0444.

**The fix.** A later wave finds its files by their inodes, and renames their copies. The way back makes a missing file anew, and lifts the mode for its `open`. See [the files of a parted group](../files-of-a-parted-group.md).

**The tests** are `waves/logs-rotated-between-waves`, `PartedFiles.ALaterWaveFollowsItsOwnFilesToTheirNewNames` and `PartedFiles.TheWayBackMakesARenamedFileAnew`.
