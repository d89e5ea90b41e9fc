# MUST NOT HARM: a rank is frozen while it closes a file on a FUSE file system that honours interrupts.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
pkg-config --exists fuse3 || skip "needs libfuse3-dev"
build
cc -DSERVER -DHERE="\"$PWD\"" -o server "$CASES/$NAME.c" $(pkg-config --cflags --libs fuse3) || fail "the case's server does not build"
mkdir bucket
./server bucket || skip "cannot mount FUSE"
start -n 2 ./program
await 30 test -e uploading || fail "set-up: the file was never closed"
drain 1
finish
must_not_harm "close: Success"
