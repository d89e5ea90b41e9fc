# MUST MOVE: a rank has run a static program that lists nothing, and has files on ext4.
# Rule: the drain succeeds with no option.
build quiet.c
echo 'int main(void) { return 0; }' | cc -static -o helper -xc - || fail "set-up: the helper does not build"
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ./helper; ./program'
drain 0
finish
must_move
