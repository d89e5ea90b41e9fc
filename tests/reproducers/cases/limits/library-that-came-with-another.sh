# MUST NOT HARM: a helper has loaded a module, which needs a local library, and has ended by _exit, exec or a signal. The spare has another version.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
library() { cc -shared -fPIC ${LINK_OPTION:-} -o "$1" -xc - -xnone "${@:2}" || fail "set-up: $1 does not build"; }
for i in 0 1 2; do
  library "$SCRATCH/lib$i.so" -Wl,-soname,libphysics.so <<<"int constant(void) { return $((i == 2 ? 8 : 7)); }"
done
library module.so "$SCRATCH/lib0.so" -Wl,-rpath,"$LOCAL" <<<'int constant(void); int ask(void) { return constant(); }'
cc -xc -o helper - <<<'#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
  dprintf(1, "%d\n", ((int (*)(void))dlsym(dlopen("./module.so", RTLD_NOW), "ask"))());
  if (*words[1] == *"exec") execl("/bin/true", "true", NULL);
  if (*words[1] == *"signal") raise(SIGKILL);
  _exit(0);
}' || fail "set-up: the helper does not build"
build ../process/quiet.c
set_up_node() { mount -t tmpfs local "$LOCAL"; cp "$SCRATCH/lib$1.so" "$LOCAL/libphysics.so"; }
start_own_nodes
start -n 2 sh -c 'ask() { for end in _exit exec signal; do ./helper $end; done; }; ask; ./program; ask; true'
drain 1
finish
must_not_harm 7 7 7 7 7 7 7 7 7 7 7 7
