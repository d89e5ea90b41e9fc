# MUST MOVE: a rank starts children with an empty environment by pidfd_spawn and pidfd_spawnp, and makes a nameless file by openat2.
# Rule: ferry sees those calls as it does the older ones. A program that asks whether they exist gets the same answer as without ferry.
cc -O2 -D_GNU_SOURCE -DLIBRARY -shared -fPIC -o libnewer.so "$CASES/$NAME.c" &&
  cc -O2 -D_GNU_SOURCE -o asker "$CASES/$NAME.c" &&
  cc -O2 -D_GNU_SOURCE -o program "$CASES/$NAME.c" -Wl,--no-as-needed "$PWD/libnewer.so" ||
  fail "the case's program does not build"
launch 1 -n 1 ./asker asks
check_job "$(./asker asks)"
start -n 1 ./program
drain 0
finish
must_move "child has libferry.so."{,} named
