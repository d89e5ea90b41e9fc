# A moved rank writes 100,000 files in its own directory, and moves on.
AS_USER=1 MKFS="-N 120000" DISK_SIZE=256M
. "$CASES/site.bash"
make_site 3
on $N0 'mkdir run'
start_job -n 1 --spares 2 ${FERRY_TRY_NOTE_EACH_FILE:+-x FERRY_TRY_NOTE_EACH_FILE}
rank 0 true
must_drain $N0 --to $N1
rank 0 'python3 -c "
for n in range(100000): open(str(n), \"w\").close()"; ls /var/local/ferry-written | wc -l >&2; df -i /var/local/ferry-written >&2'
must_drain $N1 --to $N2
fail "moved; $(grep -v ^ferry "$ERR" | xargs)"
