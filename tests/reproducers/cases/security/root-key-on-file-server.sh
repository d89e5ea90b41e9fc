# NO DRAIN: the user has put the root key on a file server that does not encrypt.
# Rule: ferry does not fetch a key from there. In a control run the key is local.
. "$HERE/cases/control/control.inc"
make_key
mkdir exported mounted
cp -p "$SCRATCH/key" exported/key
serve exported mounted
key=$PWD/mounted/key
control && key=$SCRATCH/key
"$FERRY" run --local 1 --key "$key" -n 1 echo started >"$OUT" 2>"$ERR"
JOB_STATUS=$?
control && must_be_right started
((JOB_STATUS != 0)) || fail "the job has started with a key that came from the file server"
ok
