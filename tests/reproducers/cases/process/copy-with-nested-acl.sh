# NO DRAIN: an ordinary user's rank runs `cp -p` between two directories of a project. One has changed its default ACL to another group, with the same rights.
# Rule: as under mpirun, the copy has the original's ACL; or else cp fails.
need setfacl
as_user() { setpriv --reuid nobody --regid nogroup --groups 100 "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
mkdir ours theirs
chown -R nobody "$SCRATCH"
setfacl --default -m group:100:rwx . ours && setfacl --default -m group:101:rwx theirs || skip "needs ACLs"
if control; then launcher=(mpirun.openmpi); else launcher=("$FERRY" run --local 1); fi
HOME=$PWD as_user "${launcher[@]}" -n 1 sh -ec 'echo >ours/data; cp -p ours/data theirs/data' >"$OUT" 2>"$ERR" ||
  { grep -q '^cp:' "$ERR" && ok; fail "set-up: $(complaint)"; }
[[ $(getfacl -cn ours/data) == "$(getfacl -cn theirs/data)" ]] || fail "cp -p succeeded, but the copy is open to another group"
ok
