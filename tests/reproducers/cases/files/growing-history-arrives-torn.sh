# At each step the model opens its history, adds a record, counts it in the header and closes the file. The first node gets a later header with an earlier size.
# Rule (early-copies.md): the first node shows only states that the group has had, so a copy has all records that its header counts. In a control run the steps take 3 s.
# Cause: progress_of (early_offer.cpp) takes any larger file for one that was only appended to. With no digest from the look, two later readings of its start agree, and after 5 s it counts as a log.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=512M make_site 2
on $N0 'mkdir run; { printf "%-9d\n" 0; head -c 20000000 /dev/urandom; } >run/history'
cat >"$TOP/model.py" <<'END'
import os, sys, time
records = 0
while not os.path.exists(sys.argv[1]):
    records += 1
    with open("history", "r+b", buffering=0) as history:
        history.seek(0, os.SEEK_END)
        history.write(b"r" * 1000)
        history.seek(0)
        history.write(b"%-9d\n" % records)
    time.sleep(float(sys.argv[2]))
END
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
control && pause=3 || pause=0.4
# A low inode number may be that of a device which the rank has open, and ferry then takes the file for open too.
rank 0 'touch $(seq -f pad%g 500); cp history draft; mv draft history'
rank 0 "/usr/bin/python3 $TOP/model.py $SHARED/over $pause &"
is_torn() {
  read -r counted size < <(at_home 'exec <history; echo $(head -1) $(stat -Lc %s /dev/stdin)')
  present=$(((size - 20000010) / 1000))
  ((counted > present))
}
await 40 is_torn && torn=1
touch "$SHARED/over"
sleep 4
end_job
[[ -z ${torn:-} ]] || fail "the first node has a history with $present records, whose header counts $counted"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
