# A job of root's works in case/run, and rewrites case/output/restart in place. tar has unpacked the case for another user, and only on the first node. The disk is like /tmp.
# Rule (local-files.md): MUST MOVE. The case travels and comes home, and a third user's tree stays. In a control run the case is root's.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node "chmod 1777 ."; done
on $N0 "mkdir -p case/run case/output third/data; echo 'day 0' >case/output/restart; touch third/data/file"
on $N0 "chown -R $(control && echo 0 || echo 1000) case; chown -R 1001 third"
WORK=$DISK/case/run start_job -n 1 --spares 1
rank 0 "echo 'day 9' >../output/restart"
must_drain $N0
try_rank 0 "cat ../output/restart; echo 'day 18' >../output/restart" || fail "the rank has lost its file: $(grep -m1 ^cat: "$ERR")"
try_rank 0 "test ! -e ../../third" || fail "a third user's tree has travelled"
end_job
[[ $(on $N0 'stat -c %u case/output/restart; cat case/output/restart' | xargs) == "$(control && echo 0 || echo 1000) day 18" ]] ||
  fail "the first node has $(on $N0 'ls -n case/output; cat case/output/restart')"
must_not_harm "day 9"
