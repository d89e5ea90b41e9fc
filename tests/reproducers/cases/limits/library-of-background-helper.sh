# MUST NOT HARM: a helper that was started with `&` is linked to a local library, and has ended. The spare has another version.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1. END=';' leaves out the `&`.
build
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
for i in 0 1 2; do echo "int constant(void) { return $((i == 2 ? 8 : 7)); }" | cc -shared -fPIC -xc -Wl,-soname,libphysics.so -o "$SCRATCH/lib$i.so" -; done
echo 'int constant(void); int main(void) { __builtin_printf("%d\n", constant()); }' | cc -o helper -xc - -xnone "$SCRATCH/lib0.so" -Wl,-rpath,"$LOCAL"
set_up_node() { mount -t tmpfs local "$LOCAL"; cp "$SCRATCH/lib$1.so" "$LOCAL/libphysics.so"; }
start_own_nodes
start -n 2 ./program "${END:-&}"
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
