# NO DRAIN: FERRY_HOME is on a file server that does not encrypt.
# Rule: the server is sent no key. In a control run FERRY_HOME is local.
. "$HERE/cases/control/control.inc"
build idle.c
make_key
mkdir exported mounted
serve exported mounted
control || export FERRY_HOME=$PWD/mounted/home
start -n 2 --key "$SCRATCH/key" ./program
id=$(basename -s .json "$FERRY_HOME"/jobs/*.json)
job_key=$(/usr/bin/python3 -c '
import hmac, struct, sys
print(hmac.new(bytes.fromhex(sys.argv[1]), b"\3\0\0\0job" + struct.pack("<Q", int(sys.argv[2], 16)), "sha256").hexdigest())' "$(<"$SCRATCH/key")" "$id") ||
  fail "set-up: the job has no contact file"
grep -rqs "$job_key" exported && fail "the job's key went to the file server"
finish
must_be_right "${BOTH[@]}"
