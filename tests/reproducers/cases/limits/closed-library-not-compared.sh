# MUST NOT HARM: a plug-in that dlopen has found by a search, and that is closed between uses, is another on the spare.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/disks.bash"
build
for year in 2027 1999; do cc -shared -fPIC -o "$year.so" -xc - <<<"int year(void) { return $year; }"; done
stage() { mkdir lib; if (($1 < 2)); then cp ../2027.so lib/libphysics.so; else cp ../1999.so lib/libphysics.so; fi; }
start_nodes_with_disks
LD_LIBRARY_PATH=$PWD/disk/lib start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}" got 2027 and 2027"
