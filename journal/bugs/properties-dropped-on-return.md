# A moved rank's mode, attribute or hard link does not come home

**Symptom.** Each of these ends with status 0. No contents are lost.

- A moved rank runs `chmod 600 restart` or `setfattr`. The script then runs `mv restart restart.1`, and writes a new `restart`. `restart.1` does not get the change.
- The rank runs `ln restart saved` in its place. `saved` comes home as a copy, and not as a link to `restart.1`.
- An ordinary user's moved rank gives an attribute to a colleague's file that all may write. The file at home does not get it.
- Such a rank links a colleague's read-only file, which `fs.protected_hardlinks` forbids at home. The link comes home as a copy.
- The rank runs `mv out done`, and the script `mv out old; mkdir out`. The files come home under both names.

**Cause.** Not traced.

**Fix.** None has been attempted. The bugs are open.

**Cost.** None.

**Test.** `home/rights-set-while-home-rotates`, `home/linked-while-home-rotates`, `home/attribute-of-colleagues-file`, `home/link-to-colleagues-file` and `home/directory-renamed-on-both-sides` are expected to fail. Each passes without the move.

**Found by.** [The generated sequences](../generated-returns.md).
