# MUST MOVE: another machine puts libraries and files on a file server. A rank uses them, and moves to a node that has cached their absence.
# Rule: the loader still takes them, and not the older ones further down its paths. syscall() still finds the files.
need bindfs
build quiet.c
mkdir -p server/{by-run-path,by-variable,inherited} served old new
library() { cc -shared -fPIC -x c -o "$1" - "${@:3}" <<<"$2" || fail "set-up: the case's library does not build"; }
for name in first second inner; do
  library old/lib$name.so "char* $name(void) { return \"old\"; }"
  library new/lib$name.so "char* $name(void) { return \"new\"; }"
done
library old/libouter.so 'char* inner(void); char* outer(void) { return inner(); }' -Lold -linner
program() { cc -x c -o "$1" - -Lold -l"$1" -Wl,-rpath-link,old "${@:2}" <<<"int puts(const char*); char* $1(void); int main(void) { puts($1()); }" || fail "set-up: the case's program does not build"; }
program first -Wl,--enable-new-dtags,-rpath,'$ORIGIN/served/by-run-path:$ORIGIN/old'
program second
program outer -Wl,--disable-new-dtags,-rpath,"$PWD/served/inherited:$PWD/old"
cc -x c -o raw - <<<'#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  puts(syscall(SYS_access, "served/asked", F_OK) == 0 ? "new" : "not found");
  puts(syscall(SYS_openat, AT_FDCWD, "served/opened", O_RDONLY) >= 0 ? "new" : "not opened");
}' || fail "set-up: the case's program does not build"
set_up_node() {
  bindfs -o negative_timeout=600 server served
  for name in by-run-path/libfirst.so by-variable/libsecond.so inherited/libinner.so asked opened; do (($1 != 2)) || test ! -e served/$name; done
}
start_own_nodes
cp new/libfirst.so server/by-run-path; cp new/libsecond.so server/by-variable; cp new/libinner.so server/inherited; touch server/{asked,opened}
start -n 1 sh -c 'look() { echo $(./first; LD_LIBRARY_PATH=served/by-variable:old ./second; ./outer; ./raw); }; : >served/used; look; ./program; look'
drain 0 --to 127.0.0.12
finish
must_move "new new new new new" "new new new new new"
