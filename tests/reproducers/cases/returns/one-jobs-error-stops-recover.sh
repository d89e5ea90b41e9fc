# A killed job's files wait on a spare. An earlier job is on record too, on standing agents whose key has been removed since.
# Rule: recover brings home what it can, and exits 1 for the rest. In a control run there is no earlier job.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
control && { must_recover; ok; }
records=("$FERRY_HOME"/returns/*.json)
earlier=$FERRY_HOME/returns/0000000000000001.launcher.json
sed -E 's/"id": ?"[^"]*"/"id":"0000000000000001"/; s/"launcher": ?"ssh"/"launcher":"none"/; s|"key_file": ?"[^"]*"|"key_file":"'"$TOP"'/removed"|' "${records[0]}" >"$earlier"
chown $OWNER "$earlier"
must_not_recover
[[ $(at_home) == "day 18" ]] || fail "the other job's files are not at home: $SAID"
ok
