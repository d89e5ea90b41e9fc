# MUST MOVE: a rank has given a file on its own disk an SELinux label.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build append-only-file.c
label=system_u:object_r:var_log_t:s0
mkdir disk probe
mount -t tmpfs probe probe
touch probe/file
python3 -c "import os; os.setxattr('probe/file', 'security.selinux', b'$label')" || skip "cannot set labels"
set_up_node() { mount -t tmpfs disk disk; }
start_own_nodes
start -n 2 ./program $label
drain 1
finish
must_move $label
