# MUST NOT HARM: a rank's helper finds a library in its run path. No directory of LD_LIBRARY_PATH exists, except on the spare, which has another version there.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# HOW=rpath: it is the helper's DT_RPATH that exists only on the spare. HOW=dlopen: that of a module which the helper loads.
build library-earlier-in-search.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
for i in 7 8; do echo "int constant(void) { return $i; }" | cc -shared -fPIC -xc -Wl,-soname,libphysics.so -o "$SCRATCH/lib$i.so" -; done
user='int constant(void); int main(void) { return constant(); }'
search=$LOCAL/lib links=-Wl,--disable-new-dtags,-rpath,'$ORIGIN'/$(realpath --relative-to . "$LOCAL")/site
[[ -n ${HOW:-} ]] || search=$LOCAL/site links=-Wl,--enable-new-dtags,-rpath,$LOCAL/lib
if [[ ${HOW:-} == dlopen ]]; then
  cc -shared -fPIC -o module.so "$links" -xc - -xnone "$SCRATCH/lib7.so" <<<"$user"
  cc -xc -o helper - <<<'#include <dlfcn.h>
    int main(void) { return ((int (*)(void))dlsym(dlopen("./module.so", RTLD_NOW), "main"))(); }'
else
  cc -o helper "$links" -xc - -xnone "$SCRATCH/lib7.so" <<<"$user"
fi
set_up_node() {
  mount -t tmpfs local "$LOCAL"
  mkdir "$LOCAL/lib"
  cp -p "$SCRATCH/lib7.so" "$LOCAL/lib/libphysics.so"
  (($1 != 2)) || install -D "$SCRATCH/lib8.so" "$LOCAL/site/libphysics.so"
}
start_own_nodes
start -n 2 -x LD_LIBRARY_PATH="$search" ./program
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
