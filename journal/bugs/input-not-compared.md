# Input that the comparison of local directories missed

**Symptom.** A move succeeded, and the rank then found other or missing input. It had listed the directory with `glob`, `nftw`, `fts` or a
`scandir` that matched nothing. Or the input lay behind a symbolic link that it had not opened yet, was a database that a
process outside the job had open, or lay where no listing shows it. A script could also lack its right to execute.

**Cause.** The C library lists those directories by calls that no wrapper sees. Links were compared as text. Any file that an outsider
could write was taken for a log. A tree was thought to cover all names in it, even others' in a sticky directory.

**Fix.** Those calls leave a note. The listing follows links within their file system. Only a file that is open for writing alone
counts as a log. A name that the listing omits gets a note of its own. Four more cases have files of their own:
[appended input](appended-input-taken-for-log.md), [a listed home directory](listed-home-directory.md), [large input](large-input-not-read.md) and
[a busy FUSE disk](busy-disk-on-fuse.md).

**Cost.** Moves with these differences need `--accept local-files`.

**Test.** `tests/system/test_local_directories.py -k 'travel or large or difference or busy'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
