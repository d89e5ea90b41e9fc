# MUST NOT HARM: a rank's helper is linked to a local library. The spare has another version in a directory that is searched first.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# HOW=hwcaps: the helper uses dlopen, and the other version is in glibc-hwcaps. HOW=dlopen: it uses dlopen only.
build
export LOCAL=$SCRATCH/local FIRST=site
[[ ${HOW:-} != hwcaps ]] || FIRST=lib/glibc-hwcaps/x86-64-v2
mkdir "$LOCAL"
for i in 7 8; do echo "int constant(void) { return $i; }" | cc -shared -fPIC -xc -Wl,-soname,libphysics.so -o "$SCRATCH/lib$i.so" -; done
if [[ -n ${HOW:-} ]]; then
  cc -xc -o helper - <<<'#include <dlfcn.h>
    int main(void) { return ((int (*)(void))dlsym(dlopen("libphysics.so", RTLD_NOW), "constant"))(); }'
else
  cc -o helper -xc - -xnone "$SCRATCH/lib7.so" <<<'int constant(void); int main(void) { return constant(); }'
fi
set_up_node() {
  mount -t tmpfs local "$LOCAL"
  mkdir -p "$LOCAL"/{site,lib,$FIRST}
  cp -p "$SCRATCH/lib7.so" "$LOCAL/lib/libphysics.so"
  (($1 != 2)) || cp "$SCRATCH/lib8.so" "$LOCAL/$FIRST/libphysics.so"
}
start_own_nodes
start -n 2 -x LD_LIBRARY_PATH="$LOCAL/site:$LOCAL/lib" ./program
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
