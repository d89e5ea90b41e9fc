# MUST NOT HARM: the first directory of LD_LIBRARY_PATH is a link in a shared directory, to each node's own disk. The spare has another version of a helper's library there.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1. DIRECT=1 leaves out the link.
build library-earlier-in-search.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
for i in 7 8; do echo "int constant(void) { return $i; }" | cc -shared -fPIC -xc -Wl,-soname,libphysics.so -o "$SCRATCH/lib$i.so" -; done
cc -o helper -xc - -xnone "$SCRATCH/lib7.so" <<<'int constant(void); int main(void) { return constant(); }'
set_up_node() {
  mount -t tmpfs local "$LOCAL"
  mkdir -p "$LOCAL"/{site,lib}
  cp -p "$SCRATCH/lib7.so" "$LOCAL/lib/libphysics.so"
  (($1 != 2)) || cp "$SCRATCH/lib8.so" "$LOCAL/site/libphysics.so"
}
start_own_nodes
mkdir "$SCRATCH/user"; ln -s "$LOCAL/site" "$SCRATCH/user/site"
first=$SCRATCH/user/site
[[ -z ${DIRECT:-} ]] || first=$LOCAL/site
start -n 2 -x LD_LIBRARY_PATH="$first:$LOCAL/lib" ./program
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
