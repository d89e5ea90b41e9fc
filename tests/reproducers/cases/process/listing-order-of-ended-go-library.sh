# MUST NOT HARM: a helper that needs a library built by Go lists a directory on ext4, before and after a drain. It does not run during the drain.
# Rule: it finds the same order, or the drain is refused by name.
[[ -v LIBRARY_OPTIONS ]] || PROGRAM_OPTIONS=(-Wl,--no-as-needed ./libgo.so)
build quiet.c
. "$CASES/like_go.bash"
like_go libgo.so -shared -fPIC -Dmain=list "${LIBRARY_OPTIONS[@]}"
cc -x c -o list - -x none "${PROGRAM_OPTIONS[@]}" <<<'#include <dlfcn.h>
int main(int count, char** words) { return ((int (*)(int, char**))dlsym(dlopen("./libgo.so", RTLD_NOW), "list"))(count, words); }' ||
  fail "set-up: the case's program does not build"
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ./list >before; ./program; ./list >after'
drain 0
finish
[[ -s before ]] || fail "set-up: nothing was listed"
cmp -s before after || fail "the order has changed"
((DRAIN_STATUS == 0)) || grep -q "has run ./libgo.so, .*--accept listing-order" "$DRAINS" || fail "$(drain_complaint)"
must_not_harm
