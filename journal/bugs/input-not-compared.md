# Input that the comparison of local directories missed

**Symptom.** A move succeeded, and the rank then found other or missing input. It had listed the directory with `glob`, `nftw`, `fts` or a
`scandir` that matched nothing. Or the input lay behind a symbolic link that it had not opened yet, was a database that a
process outside the job had open, or lay where no listing shows it. A script could also lack its right to execute.

**Cause.** The C library lists those directories by calls that no wrapper sees. Links were compared as text. Any file that an outsider
could write was taken for a log. A tree was thought to cover all names in it, even others' in a sticky directory.

**Fix.** Those calls leave a note. The listing follows links within their file system. Only a file that is open for writing alone
counts as a log. A name that the listing omits gets a note of its own. Four things are still open. Input that an outsider
appends to cannot be told from the job's log, which must not refuse a drain. A listing of the home directory or of `/tmp` is
not compared, since Python lists its script's directory. Beyond 64 MiB an equal size and time stand for the contents, since
both nodes would otherwise read all input in the freeze. A node's own FUSE disk passes for a shared one if its directory has
changed within 10 s at the source and later at the destination, as a shared one in use would.

**Cost.** Moves with these differences need `--accept local-files`.

**Test.** `tests/system/test_local_directories.py -k 'compared or difference or busy'`. The open parts are expected to fail.
