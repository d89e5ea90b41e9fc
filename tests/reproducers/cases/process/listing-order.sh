# MUST NOT HARM: a rank lists a local directory that nobody changes, before and after a drain.
# Rule: it finds the same order, or the drain exits 1.
build quiet.c
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ls -U disk/members >before; ./program; ls -U disk/members >after'
drain 0
finish
cmp -s before after || fail "the order has changed"
must_not_harm
