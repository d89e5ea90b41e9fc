# A job of root's works on a disk like /tmp, and rewrites a file in another user's tree there. A third user changes a file of its own.
# Rule (local-files.md): the drain is refused by the first file's name. With --local-dir it succeeds, and the file comes home. In a control run only the third user writes.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node "chmod 1777 ."; done
on $N0 "mkdir -p run case/output third; echo 'day 0' | tee case/output/restart >third/log; chown -R 1000 case; chown -R 1001 third"
start_job -n 1 --spares 1
rank 0 'for i in $(seq 40); do echo $i >../part$i; done'
on $N0 'echo line >>third/log'
if ! control; then
  rank 0 "echo 'day 9' >../case/output/restart"
  ferry drain $N0 >>"$DRAINS" 2>&1 && fail "the drain succeeded, and the rank reads [$(try_rank 0 'cat ../case/output/restart'; cat "$OUT")]"
  grep -q "$DISK/case/output/restart on its node's own disk has changed" "$DRAINS" || fail "the refusal is: $(drain_complaint)"
fi
must_drain $N0 --local-dir "$DISK/case/output"
rank 0 "cat ../case/output/restart; echo 'day 18' >../case/output/restart"
end_job
[[ $(on $N0 'cat case/output/restart') == "day 18" ]] || fail "the first node has $(on $N0 'cat case/output/restart')"
must_not_harm "day $(control && echo 0 || echo 9)"
