# Under release 0.3.0, a moved rank has removed `--same-everywhere` input of its spare: a file and a directory on the store's disk, and a file on another. The job was killed.
# Rule: after `ferry recover`, the spare has all its input, and nothing of ferry's.
. "$CASES/store.bash"
mkdir other
make_site 2
inside $N1 mount -t tmpfs -o uid=$OWNER other "$TOP/other"
on $N1 "mkdir -p input/grids; echo forcing >input/forcing.nc; echo grid >input/grids/fine; echo table >'$TOP/other/table'"
leave_store
kill_job
# As that release left them: see src/image/local/loans.cpp.
on $N1 "store=\$(echo \$PWD/.ferry-store-*); annex='$TOP/other/'\${store##*/}.annex
  lend() { mkdir -p \$1/lent; ln -s \$2 \$1/lent/\$3.path; mv \$2 \$1/lent/\$3; }
  lend \$store \$PWD/input/forcing.nc 1; lend \$store \$PWD/input/grids/fine 2; lend \$store \$PWD/input/grids 3
  lend \$annex '$TOP/other/table' 4; ln -s \$store/lock \$annex/lock; ln -s \$annex \$store/lent/5.annex"
if [[ -n ${GONE:-} ]]; then
  switch_off $N0
  recover --gone $N0 || fail "recover exited $RECOVER_STATUS: $SAID"
else
  must_recover
fi
left=$(on $N1 "cat input/forcing.nc input/grids/fine '$TOP/other/table'; ls -A '$TOP/other'; ls -A | grep ferry-store || true" 2>&1 | xargs)
[[ $left == "forcing grid table table" ]] || fail "recover exited 0, but the spare has [$left]"
ok
