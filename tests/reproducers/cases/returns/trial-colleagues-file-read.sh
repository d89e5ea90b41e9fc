# The rank reads a colleague's file in a directory that is not sticky, moves, and replaces it. With LARGE it is input for which the spare has no room twice.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:$OWNER .; chmod 775 .; head -c ${LARGE:-1K} /dev/urandom >restart; chown 1234 restart"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1 ${FERRY_TRY_READ_FILES:+-x FERRY_TRY_READ_FILES}
rank 0 "${FIRST_USE:-cat ../restart >/dev/null}"
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain was $(drain_complaint)"
[[ -n ${LARGE:-} ]] || try_rank 0 'echo "day 18" >../draft; mv -f ../draft ../restart' || fail "$(grep -m1 ^mv: "$ERR")"
end_job
must_move
