# A user's changed file in a system directory stayed behind

**Symptom.** The administrator had given the user `/opt/model/state`. The rank synced a new version, and after a drain it read the spare's old one, with status 0.

**Cause.** In the system's directories the search looked only at directories.

**Fix.** It also looks at the files under `/etc`, `/opt`, `/usr/local` and `/var`, but for the spools. One that the user may write and that has changed refuses the move by name, as it does elsewhere.

The first version refused every drain beside a daemon's log of mode 0666, and beside an unchanged file on a diskless node (`merge/daemon-writes-open-log`, `merge/unchanged-file-on-diskless-node`). So another's file that everybody may write does not count there, and only the time of change does. A job's write to such a file, or through a mapping on a tmpfs, is still missed.

**Cost.** Two calls for each file there, in each search.

**Test.** `home/users-file-in-system-directory`.

**Found by.** An independent tester (a model).
