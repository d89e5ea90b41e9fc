# NO DRAIN: the default key is on a file server.
# Rule: a standing agent refuses it, and takes it through a pipe, as the refusal says.
. "$HERE/cases/control/control.inc"
make_key
mkdir exported mounted
cp -p "$SCRATCH/key" exported/key
serve exported mounted
control || FERRY_HOME=$PWD/mounted timeout 30 "$FERRY" agent --listen 127.0.0.1:7601 2>&1 | grep -qF -e '--key <(cat' ||
  fail "the agent has fetched the key"
"$FERRY" agent --listen 127.0.0.1:7600 --key <(cat mounted/key) &
await 30 listens 127.0.0.1:7600 || fail "the agent does not take the key through a pipe"
"$FERRY" run --bind-to none --launcher none --host 127.0.0.1 --key <(cat mounted/key) echo started >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right started
