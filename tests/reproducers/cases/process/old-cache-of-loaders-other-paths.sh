# MUST MOVE: another machine puts libraries on a file server. A rank uses them, and moves to a node that has cached their absence.
# Rule: the loader still finds them by ld.so.cache, by $LIB and $PLATFORM, and as what a library from dlopen needs.
need bindfs
build quiet.c
mkdir -p server/{cached,needed,{lib,lib64,lib/x86_64-linux-gnu}/{x86_64,haswell}} served new
make_it() { cc -fPIC -x c -o "$1" - -Lnew "${@:3}" <<<"$2" || fail "set-up: $1 does not build"; }
for name in cached token needed; do make_it new/lib$name.so "int $name;" -shared -Wl,-soname,lib$name.so; done
make_it by-cache 'extern int cached; int main(void) { return cached; }' -lcached
make_it by-token 'extern int token; int main(void) { return token; }' -ltoken -Wl,-rpath,'$ORIGIN/served/$LIB/${PLATFORM}'
make_it module.so 'extern int needed; int get(void) { return needed; }' -shared -lneeded -Wl,-rpath,'$ORIGIN/served/needed'
make_it by-dlopen 'void* dlopen(const char*, int); int main(void) { return !dlopen("./module.so", 2); }'
libraries=(cached/libcached.so needed/libneeded.so {lib,lib64,lib/x86_64-linux-gnu}/{x86_64,haswell}/libtoken.so)
export LIBRARIES=${libraries[*]}
mkdir served/cached && cp new/libcached.so served/cached
mount -t tmpfs own /var/cache/ldconfig && ldconfig -X -C "$PWD/ld.so.cache" "$PWD/served/cached" &&
  mount --bind ld.so.cache /etc/ld.so.cache || fail "set-up: cannot make a cache for the loader"
rm -r served/cached
set_up_node() {
  bindfs -o negative_timeout=600 server served
  for name in $LIBRARIES; do (($1 != 2)) || test ! -e served/$name; done
}
start_own_nodes
for name in $LIBRARIES; do cp "new/${name##*/}" "server/$name"; done
start -n 1 sh -c 'look() { echo $(for way in cache token dlopen; do ./by-$way && echo $way; done); }; : >served/used; look; ./program; look'
drain 0 --to 127.0.0.12
finish
must_move "cache token dlopen" "cache token dlopen"
