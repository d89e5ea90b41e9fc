# MUST NOT HARM: a rank has loaded a local library by a search, and closed it. The spare has another version.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build library-found-by-search.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
for i in 0 1 2; do echo "int constant(void) { return $((i == 2 ? 8 : 7)); }" | cc -shared -fPIC -xc -o "$SCRATCH/lib$i.so" -; done
set_up_node() { mount -t tmpfs local "$LOCAL"; cp "$SCRATCH/lib$1.so" "$LOCAL/libphysics.so"; }
start_own_nodes
start -n 2 -x LD_LIBRARY_PATH="$LOCAL" ./program ${HOW:-}
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
