# MUST NOT HARM: a rank has made a file on its own disk append-only.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need chattr
build
mkdir disk probe
mount -t tmpfs probe probe
touch probe/file
chattr +a probe/file || skip "tmpfs has no chattr flags"
set_up_node() { mount -t tmpfs disk disk; }
start_own_nodes
start -n 2 ./program
drain 1
finish
must_not_harm protected
