# A moved rank's mode, attribute or hard link does not come home

**Symptom.** Each of these ends with status 0. No contents are lost.

- A moved rank runs `chmod 600 restart` or `setfattr`. The script then runs `mv restart restart.1`, and writes a new `restart`. `restart.1` does not get the change.
- The rank runs `ln restart saved` in its place. `saved` comes home as a copy, and not as a link to `restart.1`.
- An ordinary user's moved rank gives an attribute to a colleague's file that all may write. The file at home does not get it.
- Such a rank links a colleague's read-only file, which `fs.protected_hardlinks` forbids at home. The link comes home as a copy.
- The rank runs `mv out done`, and the script `mv out old; mkdir out`. The files come home under both names.

**Cause.** Rights and links went only to the file under the old name. Another user's file got no property at all. Nothing compared the two sides' new names for a directory. And the copy of a colleague's file is the user's own, so the kernel allows the link.

**Fix.** Rights and links follow the file to the name that the node has given it. `user.*` attributes go to any file that the user may write. A directory that both have renamed is reported, with 125.

The forbidden link is open. To drop its name at home was considered and not built: the rank was told that the link exists. `git clone` of a colleague's repository, which copies where a link fails, would come home without its objects.
The call itself would have to fail, so each rank would need the first owner of every copy.

**Cost.** 125 in place of 0 for such a directory.

**Test.** `home/rights-set-while-home-rotates`, `home/linked-while-home-rotates`, `home/attribute-of-colleagues-file` and `home/directory-renamed-on-both-sides`. `home/link-to-colleagues-file` is expected to fail.

**Found by.** [The generated sequences](../generated-returns.md).
