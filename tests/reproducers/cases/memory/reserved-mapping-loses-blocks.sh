# A mapped, removed file loses its reserved blocks in a move, and the rank dies of SIGBUS once something else has filled the disk.
# MUST NOT HARM. Cause: create_nameless only sets the size of the file, and pages of zeros are not sent.
. "$CASES/small-disks.inc"
build mapped-scratch.c
small_disks 64
start -n 1 ./program reserved 32
drain 0 --to 127.0.0.12
cat /dev/zero >"/proc/$(status ranks 0 pid)/cwd/disk/filler"
finish
must_not_harm "the array begins with 7"
