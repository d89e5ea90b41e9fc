# ferry 0.2.0 has left a killed job's stores on two disks of its spare. `ferry recover` runs while the second, with the output, is not mounted, and its mount point has a stray file.
# Rule (files-go-home.md): it exits 1 while a copy is missing, and brings it home later.
STRAY_FILE=notes
. "$CASES/old-store-on-one-of-two-disks.sh"
