# BeeGFS, and Lustre with `localflock`, counted as coherent

**Symptom.** By reading: a move could part two writers of one file there, who then overwrite each other's records.

**Cause.** Only NFS and FUSE counted as having a cache or locks of each host's own. By default BeeGFS has both, and `localflock` keeps Lustre's locks within a host.

**Fix.** One function says, from a line of `mountinfo`, whether writes and locks hold between hosts. Where only locks do not, only writers that have locked the file count.
BeeGFS's settings are in a file of the client's and not in the mount's options, so ferry assumes the defaults.

**Cost.** A site that has made BeeGFS coherent gets refusals that it does not need, for parted groups and for static programs.

**Test.** `client_cache_test.cpp`, on lines as the manuals give them. Neither file system was at hand. So it is not known whether BeeGFS heeds ferry's ways of asking a server again, or how long its cache lasts; ferry takes a minute.

**Found by.** A check of ferry's assumptions against others' sources (a model).
