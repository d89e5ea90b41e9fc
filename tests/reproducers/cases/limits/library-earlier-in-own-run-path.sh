# MUST NOT HARM: a library of a rank's helper needs another. The spare has another version of that earlier in the first library's run path.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build library-earlier-in-search.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
for i in 7 8; do echo "int constant(void) { return $i; }" | cc -shared -fPIC -xc -Wl,-soname,libphysics.so -o "$SCRATCH/lib$i.so" -; done
cc -shared -fPIC -o libmodel.so -Wl,-rpath,"$LOCAL/site:$LOCAL/lib" -xc - -xnone "$SCRATCH/lib7.so" <<<'int constant(void); int run(void) { return constant(); }'
cc -o helper -Wl,--allow-shlib-undefined -xc - -xnone "$PWD/libmodel.so" <<<'int run(void); int main(void) { return run(); }'
set_up_node() {
  mount -t tmpfs local "$LOCAL"
  mkdir "$LOCAL"/{site,lib}
  cp -p "$SCRATCH/lib7.so" "$LOCAL/lib/libphysics.so"
  (($1 != 2)) || cp "$SCRATCH/lib8.so" "$LOCAL/site/libphysics.so"
}
start_own_nodes
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}": 7, then 7"
